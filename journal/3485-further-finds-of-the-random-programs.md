# 3485: Further finds of the random programs

**Found by** runs from seed 700000 on.

| Seed | How it showed | Cause and fix | Test |
|---|---|---|---|
| 700051 | `reindex` with a `method` and an array's own repeated labels ended in pandas' `InvalidIndexError`. | The check for missing files looked the labels up. Equal labels fill nothing. | `test_labels_that_repeat_are_reindexed_with_themselves` |
| 700062 | `sel(method="nearest")` refused text that is among the labels. | An equal label is the nearest. | `test_the_nearest_text_is_an_equal_one` |
| 700163 | `to_netcdf` of variables with different times before 1582 ended in a `TypeError`. | Beside NaN, xarray decoded the padded bounds as NaT, so they were not known as cftime's. They are now decoded without the padding. | `test_a_netcdf_file_joins_periods_and_steps_before_1582` |

## Changes to the programs

- Only sources with steps of 700 hours are opened with `time_overlaps="allow"`.
- Seed 700068 expected `regrid` to know the bounds of `lat` after a line was fitted along `lat`. The reference says that a reduced dimension loses its bounds, and `polyval` takes its labels from a coordinate of xarray, which has none. So a fit along `lat` or `lon` now counts among the steps that make new labels, after which no `regrid` is drawn.
