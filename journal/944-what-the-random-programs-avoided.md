# 944: What the random programs avoided

The random programs drew four of the 27 climate indices. They also avoided infinities in statistics and in `idxmax`, booleans with gaps, float16, windows of anything but float64, and much else.
They now draw every index, with and without `skipna`, beside its definition in NumPy. The bootstrap and the other conventions are left to `tests/climate`.

| What they found | The fix |
|---|---|
| `flags.quantile(1, method="higher") + True` was 2. | A quantile that picks a boolean is a boolean, as an extreme is. |
| `resample` of a selected step gave a result whose `dims` and `sizes` disagreed. | It is refused, as in xarray. |
| `source` of cftime's dates with NaN among them ended in a traceback. | It is refused. |

In four cases xarray's answer is an accident, and the programs are judged by another:

- `cov` of a series with an infinity is NaN, as in NumPy. xarray skips the NaN that it makes on the way, and gives an infinity.
- One infinity makes xarray's `polyfit` NaN in every cell. Here only that cell is.
- `any` of windows is true at the ends in xarray, which pads them with NaN. Here a window is cut short.
- A Dataset in xarray keeps a dimension that no variable has any more.

**The tests.** `test_a_quantile_that_picks_a_boolean_is_a_boolean`, `test_a_selected_step_cannot_be_resampled`, `test_dates_of_cftime_with_a_gap_are_refused_as_a_source`.
