# 002: Splitting a job into independent sub-shuffles, axis by axis

Subsystem: Plans and the planner

Status: partly superseded by [1421](1421-commit-tile-and-file-chosen-by-bytes.md)

## The problem

Two years out of 45 must cost two years, and each year must commit and free its spill by itself. The
full archive has 394,488 input chunks, 2 million tiles and 18 billion pieces, so a plan cannot list any
of them. One design was built (`2af2169`). The alternatives below were weighed by arithmetic, not run.

## Choices

**Axes, not boxes.** An input chunk and a tile overlap if and only if they do on every axis. So the
connected components of their overlap are products of the components on each axis, which we call spans.
A plan keeps a list of spans for each axis, and chunk lengths as runs. A sub-shuffle is one span of each
axis, and a full-size year is under 200 bytes on the wire.

**Extra cuts.** Chunks of 31 hours meet the start of a year about once in 31 years, so components alone
would bring back the global barrier. Cutting at every tile instead would read a whole-globe chunk 45,000
times. We cut between two tiles when the chunk that straddles the cut is at most 5% of the span that it
ends. Time has first call on those 5%, and the other axes share what it leaves, so the bound holds for
their product. With 31-hour chunks that gives 45 sub-shuffles for about 0.35% more reading. The groups
layout must cut at every period whatever that costs, since a sub-shuffle writes to one Zarr group.

**A reduced axis has a regular result.** A tile holds whole groups, and always the same number. So
`time=year --by month` is 12 to a chunk, counted from the first selected month, and needs no rectilinear
grid. A period without times stays, as in `resample`. A tile of only such periods has no inputs, and
goes with the span before it so that every sub-shuffle has something to read.

**Shards.** A full-size year would write 90,000 files of 45 kB. We grow a shard along its shortest side
until a sub-shuffle writes at most 2,000 files, or a shard would pass 64 MiB: 7 x 7 tiles, 1,892 files.
A shard is also the unit of ownership, so larger ones would leave nodes idle. Its length must divide
every boundary between spans, so where those are irregular that axis is not sharded.

**Dates on demand.** A time coordinate stays as its stored numbers. Periods are found by bisection, so
irregular times cost nothing more. xarray rounds float times in two ways: it truncates to nanoseconds
where `datetime64` can hold them, and otherwise cftime rounds to microseconds. That can decide a year, so
we follow both. `crates/grid/tests/tables` holds 324 dates and 325 selections from cftime 1.6.7,
xarray 2026.9.0 and pandas 3.1.2.

**Limits.** 2^22 tiles or periods on an axis, 2^32 - 1 tiles or inputs in a sub-shuffle, 2^24 sub-shuffles,
2^56 bytes. Beyond them a request is refused.

## Measured

`cargo run --release --example time_plan`, on the full archive. Three runs on a busy 32-core machine (load 25).

| | |
|---|---|
| decode 394,488 times | 1.2-1.3 ms |
| plan 45 years | 0.28-0.37 ms |
| plan 2019..2020 | 2.4-6.5 ms |
| describe all 45,000 tiles | 3.5-3.7 ms |
| list the 45,000 tiles of one input | 89-99 µs |

Two years take longer to plan than 45: selecting by label first checks that the whole coordinate is in order.

## What we got wrong

We took a span's dates to be a unique name for it. The property tests found two sub-shuffles with one
label, on a coordinate that repeats a time. Such a span is now named by its indices.

## Where we differ from xarray

A selection is one stretch of indices. So a label that occurs in several places is refused, and so is a
range on unordered times unless both ends exist. A range on descending times is written latest first.
