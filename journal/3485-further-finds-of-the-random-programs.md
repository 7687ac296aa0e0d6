# 3485: Further finds of the random programs

**Found by** runs from seed 700000 on.

| Seed | How it showed | Cause and fix | Test |
|---|---|---|---|
| 700051 | `reindex` with a `method` and an array's own repeated labels ended in pandas' `InvalidIndexError`. | The check for missing files looked the labels up. Equal labels fill nothing. | `test_labels_that_repeat_are_reindexed_with_themselves` |
| 700062 | `sel(method="nearest")` refused text that is among the labels. | An equal label is the nearest. | `test_the_nearest_text_is_an_equal_one` |
| 700163 | `to_netcdf` of variables with different times before 1582 ended in a `TypeError`. | Beside NaN, xarray decoded the padded bounds as NaT, so they were not known as cftime's. They are now decoded without the padding. | `test_a_netcdf_file_joins_periods_and_steps_before_1582` |
| 701301 | `resample(time="W")` was refused for standard dates whose epoch lies over 292 years back. | Weeks went by whether xarray decodes without cftime. They go by the calendar. | `test_standard_dates_have_weeks_whatever_their_epoch` |
| 710016 | `concat` of scalar steps ended in a `TypeError` if their labels were cftime's and their bounds NumPy's. | Both get one type before they are sent. | `test_dates_of_cftime_are_sent_with_bounds_of_numpy` |

The programs now open only sources with steps of 700 hours with `time_overlaps="allow"`. Their draws and their excuses are as they were.

## Differences that the reference lists, and the programs do not know

| Seeds | |
|---|---|
| 700068 | After a line was fitted along `lat`, `regrid` has no bounds of `lat`, since a reduced dimension loses them. |
| 701293 | The order of a Dataset's dimensions after `broadcast_like`, as in [3084](3084-two-seeds-examined.md). |
| 701212, 701341 | A sum of unsigned integers is int64 in further arithmetic. The values are equal. This is newly listed: with NumPy's type, a negative difference of two sums would fail the job. |
