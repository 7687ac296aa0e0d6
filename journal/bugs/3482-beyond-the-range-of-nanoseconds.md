# 3482: Dates near the ends of nanoseconds raised `OverflowError`

Subsystem: Reductions, expressions and climate indices

**Found by** the work on [3083](3083-an-index-in-2262.md).

| How it showed | Cause and fix | Test |
|---|---|---|
| `resample(time="YE")` of an xarray object with nanoseconds in 2262 | The label, 31 December, was cast back to nanoseconds. Labels that do not fit now keep microseconds. xarray raises an error. | `test_a_period_may_have_a_label_beyond_the_range_of_nanoseconds` |
| `source(array)` with neighbouring dates over 292 years apart | xarray subtracts them to store the copy. It now gets microseconds, as literals do since [3064](3064-finds-of-the-random-programs.md). | `test_an_array_may_have_nanosecond_dates_that_are_centuries_apart` |
