# 041: Exact labels: time units, integers above 2^53, and calendars

Subsystem: Selections, labels and coordinates

## The problem

An outside check of 60cf308 found four wrong answers, all with exit status 0.

- Periods were labelled in the source's time units, as floats. In `days since 2000-01-01 00:10` midnight is
  no binary fraction, so June's label read back as the last nanoseconds of May.
- Numeric labels were compared as `f64`, so integers above 2^53 selected their neighbours too.
- `hours since 2000-01-01 12` was noon to us and to pandas, but is midnight to cftime.
- `resample(valid_time=...)` sent only the period, and the planner guessed the dimension.

The random tests had one time encoding and one type of coordinate, so they could find none of these.

## Decisions

Only the chosen options were built (31a4d82). The others were rejected on reasoning alone.

**Periods are labelled in `int64` days since 1970-01-01,** in the source's calendar. Every period starts at
midnight, so the number is whole, and it is small. That matters, since xarray casts even integers to
`float64` on their way to cftime. Keeping the source's epoch with a finer unit would pass 2^53 for
microseconds since the year 1. The price is that a result's `units` differ from its source's.

**Bounds are the calendar's,** also for a first or last period that the selection covers only in part.
Bounds cut to the data would need the length of the last time step, which most sources do not state: a year
of monthly means would end on 1 or 16 December. They would also leave the label outside its bounds, and
change with an append. The count says how much of a period there was. The group's `coordinates` attribute
names the bounds, so xarray does not list them among the data variables, where they would come before `wind`.

**Integer labels stay integers.** What is looked for is read from its digits into fixed point with two
binary places, which keeps its order with every integer and every midpoint. Python now writes each instant
with nine decimals. It had cut `datetime64` to microseconds, and a whole second stood for all of that second.

**An epoch that xarray misreads is refused.** Agreeing with cftime would mean ignoring a noon that the file
plainly states. `time/epoch.rs` lists the spellings that both libraries read as meant, and those that only
pandas does, which are accepted only where xarray would use pandas.

**`--by DIM=PERIOD`** names the dimension, in the form that `--chunks` has. Python always names it.

## What the differential tests found

First, single values decoded by both us and xarray 2026.9 (cftime 1.6.7, pandas 3.1.2). This compares the first
fix with the second:

| | Cases | Disagreed at 31a4d82 | Now |
|---|---|---|---|
| Spellings of an epoch, most of them absurd and refused | 55,000 | 181 of 4,619 that both read | 0 of 3,343 |
| Values at the edges of seconds, days and `datetime64` | 60,000 | 409 of 55,445 | 7 |

We had guessed that pandas reads whatever looks like ISO 8601. It takes `+130` for 13 hours, and drops
nanoseconds if anything else in the text is irregular. We had also thought that cftime's rounding could be
done in `f64`. It multiplies in `long double`, and a microsecond before midnight is another day, so
`time/rounding.rs` now does the same in integers. In the seven that remain xarray overflows to `NaT`.

Reading the code showed that `float32` coordinates with a `scale_factor` were scaled in double precision.
Our first fix scaled all of them in single, and the tests below showed that xarray makes an exception of dates
and durations. That holds for data variables too, where we had missed it.

`tests/test_random_labels.py` runs whole jobs: periods and selections over random encodings, selections over
random coordinates, and results as sources. Its other failures were the test's own mistakes, or faults of the
reference, which it now steps around:

- pandas finds the nearest unsigned label with a subtraction that wraps around.
- xarray takes cftime dates that are all equal for a descending index.
- pandas cannot resample a year that reaches beyond `datetime64[ns]`.
