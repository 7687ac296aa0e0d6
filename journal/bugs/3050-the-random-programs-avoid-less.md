# 3050: The random programs avoid less, and compare more

Subsystem: Reductions, expressions and climate indices

**Found by** the review of tests that hide faults, T3. [2667](2667-eleven-thousand-wider-programs.md) left it open.

| Was | Is |
|---|---|
| Tolerances of 1e-9, and 3e-5 for float32 | 1e-12 and 1e-5. In 900 comparisons the greatest errors were 2e-14 and 1e-6. A fitted line keeps 1e-9, since xarray's loses digits on dates. The root of a rounded value is no longer drawn. |
| Any wider type passed. | The type is xarray's, or one that the reference allows after such steps. It is also the one that `.dtype` announced. |
| Any overflow excused a program. | One does only if a step gives other numbers in int64, or casts an infinity. |
| No rounded value was compared. | It is, if twice its tolerance changes no answer. Ties with its own extreme are drawn too, also after that was stored. No reference says how any other near tie falls. |
| Runs were drawn only for clear steps. | `count_in_runs`, which does not depend on the gaps, is drawn for any. |
| No division by a group's `std`, no padded blocks of integers | Both are drawn. |
| Dates from 1964 on, in one resolution | Also the years 1, 850, 1582, 1678, 2261 and 2299. A step changes the resolution, so that later ones meet two. |
| The planner's limits were lowered by hand. | `tests/support/fuzz/small_limits.py` does it. |

Two things were narrowed. Long archives have smaller overhanging chunks, since one of 324 MB rightly did not fit the nodes. Sources are opened with `time_overlaps="allow"`, since steps of 700 hours can fall twice in a month.
Values for which xarray's answer is an accident are not drawn: a dimension twice, a variable with the name of a new dimension, and a coordinate that a Dataset broadcasts.

## On 0.7.0

With the Python and the engine of 9b4f68f8, 21 of the 24 seeds from 580000 on fail. Some fail only for arguments that 0.7.0 lacks. The others show:

| Bug | Seeds, for example |
|---|---|
| d01, `where(drop=True)` keeps other cells | 580009, 580014, 580015 |
| d02, an integral in another unit | 580009, 580021 |
| d06, `interp` at the wrong points | 580009, 580010, 580017 |
| d07, shifted booleans become integers | 580010, 580019 |
| d12, bounds vanish | 580021 |
| d17, `argmax` gives floats | 580011 |
| d18, stations lose their names | 580000, 580002 |
| d21, a replaced variable shifts the Dataset | 580000, 580010 |
| d23, a panic above one box | 580000, 580003 |

These 600 programs did not show d03 or d08, for which there are steps. The programs change no source and give no weights of CDO, so they cannot show the bugs of pins and of given weights.

## The runs

Each began at new seeds, with the fixes until then. The first had the programs as they were.

| First seed | Programs | Same | Listed refusal or overflow | Other |
|---|---|---|---|---|
| 510000 | 5,998 | 5,819 | 168 | 11 |
| 520000 | 1,575 | 1,530 | 41 | 4 |
| 530000 | 1,525 | 1,465 | 39 | 21 |
| 550000 | 2,050 | 1,964 | 67 | 19 |
| 560000 | 1,475 | 1,426 | 46 | 3 |
| 570000 | 1,599 | 1,550 | 47 | 2 |
| 590000 | 3,995 | 3,877 | 114 | 4 |
| 600000 | 1,875 | 1,813 | 59 | 3 |
| 610000, with the lowered limits | 1,195 | 1,150 | 40 | 5 |
| 620000 | 1,498 | 1,448 | 46 | 4 |
| 630000 | 2,325 | 2,250 | 71 | 4 |

**No run of 10,000 programs has been free of finds.** Each was stopped for the fixes, and a busy machine ran only 200 to 400 programs a minute. About one program in 500 still shows something, most often a rare refusal or a type.
The bugs are in [3064](3064-finds-of-the-random-programs.md) and [3072](3072-dates-of-extremes-in-other-units.md). Three were wrong values: 610000, 610024 and 620008. Most of the rest were types that the new check did not know yet. No find with the lowered limits came from those.
The manual now lists these differences: the types of interpolations, slopes, quantiles of booleans and float16; standard dates that are decoded anew; and the refusals of `interp` of booleans, a short base period, labels of different kinds, and a key with labels that the array lacks, grouped arithmetic by whole dates, and some variables with different labels in one group of a `DataTree`.

| Still open | Shows |
|---|---|
| 630035 | The extremes of stored uint64 stay unsigned though a period is empty, so a negative difference fails the job. `test_extremes_of_unsigned_integers_are_floats_if_a_period_is_empty` is expected to fail. |
| 620010 | A yearly index of nanosecond dates in 2262 ends in pandas' `OutOfBoundsDatetime`. Fixed in [3083](3083-an-index-in-2262.md). |
| 620047 | A job found no node with the memory and scratch that it needed. See [3084](3084-two-seeds-examined.md). |
| 630085 | A Dataset that is broadcast like an array had another order of dimensions. See [3084](3084-two-seeds-examined.md). |
