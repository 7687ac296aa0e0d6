# 007: The layout of a Zarr result, and its fill values

Subsystem: Committing and verifying Zarr results

## The problem

A result must open in an xarray that has never heard of Gridshift, on zarr 3.1, while a job is
still writing it. Its bytes must be a function of the input and the request. And a chunk that is
not there yet must not be taken for data, though Zarr reads every absent chunk as the fill value.

## Choices

**Fill values.** xarray writes integers with a Zarr fill value of 0, whatever their `_FillValue`,
so with the source's fill an absent chunk of packed rain would read as `add_offset` millimetres.
Floats therefore fill with NaN, masked integers with their `_FillValue`, and counts with -1. Counts
get no `_FillValue`: xarray would then decode them as floats, and its own `count` is int64.

**History.** CF suggests a timestamp and the command. We keep the request's options alone: no time,
no path, no version. A test runs one request from two folders and compares every byte.

**Which jobs may resume each other.** The hash covers the source's address and metadata, the
request, and the regions and chunks that it resolved to, since a coordinate can change under the
same metadata. Defaults are written out first, since Python spells `--over time` where the command
line need not. It leaves out the order in which dimensions are named, and `--absent-chunks`: the
error for a missing chunk advises adding that option, which would be poor advice if DEST then
refused the job. The price is that a result does not say whether `fill` was allowed; its manifests
do record which inputs were absent.

**Coordinates.** The first rule was to carry every coordinate whose dimensions survive. Reading
back with xarray showed it wrong: a `t2m` result held the grid mapping of `rain`. And a scalar
that only another variable names would have come back as a data variable. Now a result carries
what xarray attaches to its variables, plus the bounds and grid mappings that these name; each
variable lists its auxiliary coordinates; and names of arrays that were dropped are pruned.
A coordinate is one chunk, read and held whole, so one of more than 2^28 elements is refused.

**Groups.** The root's consolidated metadata lists everything, and each period is consolidated by
itself too, so `open_datatree`, `group="2019"` and the folder `2019` all open without a warning.
The root's `split_into_groups` names the dimension along which they join.

**Codecs.** zarrs' codecs return a new buffer for each chunk, which is memory that a node would
have to reserve twice and touch afresh. Chunks go through zstd and flate2 straight into the
reserved buffer. Blosc's only safe interface allocates, so it reports that as its overhead. A test
compares the reservation for each zstd level with the size of its real context. None of these
choices was timed.
