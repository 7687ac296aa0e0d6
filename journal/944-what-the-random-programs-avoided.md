# 944: Cases that the random programs had avoided, and the bugs in them

Subsystem: Tests, simulation and outside checks

Kind: measurement

The random programs drew four of the 27 climate indices. They also avoided infinities in statistics and in `idxmax`, booleans with gaps, float16, windows of anything but float64, and much else.
They now draw every index, with and without `skipna`, beside its definition in NumPy. The bootstrap and the other conventions are left to `tests/climate`.

| What they found | The fix |
|---|---|
| `flags.quantile(1, method="higher") + True` was 2. | A quantile that picks a boolean is a boolean, as an extreme is. |
| `resample` of a selected step gave a result whose `dims` and `sizes` disagreed. | It is refused, as in xarray. |
| `source` of cftime's dates with NaN among them ended in a traceback. | It is refused. |
| `resample` of points along the time of another source panicked. | The points' labels were looked for in the source of their first dimension. They are those of the dimension whose name they have. |

In five cases xarray's answer is an accident, and the programs are judged by another:

- `cov` of a series with an infinity is NaN, as in NumPy. xarray skips the NaN that it makes on the way, and gives an infinity.
- One infinity makes xarray's `polyfit` NaN in every cell. Here only that cell is.
- `any` of windows is true at the ends in xarray, which pads them with NaN. Here a window is cut short.
- If float32 labels repeat, pandas leaves -0.1 out of `slice(-0.1, 0)`. Here it is in, as it is there without repeats. pandas finds it by `sel(lat=-0.1)` either way, so for such labels the programs give it the ends as float32.
- A Dataset in xarray keeps a dimension that no variable has any more.

A later run, from seed 30000, differs in 10 of its 10,189 programs:

- xarray computes with shifted or padded booleans as Python objects. It then clips NaN to the bound (30113, 30225), gives 0 for the `var(ddof=1)` of one value (30235), or returns its own placeholder for an empty maximum (30078). Here these are NaN. The checker does not excuse them.
- A variable that gets a dimension from a selection of points lacks its labels, once it is taken out of the Dataset (30169). That is open, and `test_points_label_a_variable_that_gets_their_dimension_from_them` is expected to fail.
- `all` of periods with a gap stays boolean, so it adds as a boolean (30304). xarray cannot open a NetCDF file with a missing date of a model's calendar (30008, 30345). Both are as in 0.5.0, and each has an expected failure. No fix was tried.
- A stored count of a month without steps is 0, as the reference says, and a later quantile shows that (30075).
- Not explained yet: a weighted sum of covariances is 0 where xarray's is NaN (30097). An infinity is suspected.

Journals [666](bugs/666-an-infinite-weight.md) to [671](bugs/671-nan-among-objects.md) take these up.

**The tests.** `test_a_quantile_that_picks_a_boolean_is_a_boolean`, `test_a_selected_step_cannot_be_resampled`, `test_points_along_the_time_of_another_source_can_be_resampled`, `test_dates_of_cftime_with_a_gap_are_refused_as_a_source`.
