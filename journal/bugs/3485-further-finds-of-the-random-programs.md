# 3485: Further finds of the random programs

Subsystem: Reductions, expressions and climate indices

**Found by** runs from seed 700000 on.

| Seed | How it showed | Cause and fix | Test |
|---|---|---|---|
| 700051 | `reindex` with a `method` and an array's own repeated labels ended in pandas' `InvalidIndexError`. | The check for missing files looked the labels up. Equal labels fill nothing. | `test_labels_that_repeat_are_reindexed_with_themselves` |
| 700062 | `sel(method="nearest")` refused text that is among the labels. | An equal label is the nearest. | `test_the_nearest_text_is_an_equal_one` |
| 700163 | `to_netcdf` of variables with different times before 1582 ended in a `TypeError`. | Beside NaN, xarray decoded the padded bounds as NaT, so they were not known as cftime's. They are now decoded without the padding. | `test_a_netcdf_file_joins_periods_and_steps_before_1582` |
| 701301 | `resample(time="W")` was refused for standard dates whose epoch lies over 292 years back. | Weeks went by whether xarray decodes without cftime. They go by the calendar. | `test_standard_dates_have_weeks_whatever_their_epoch` |
| 710016 | `concat` of scalar steps ended in a `TypeError` if their labels were cftime's and their bounds NumPy's. | Both get one type before they are sent. | `test_dates_of_cftime_are_sent_with_bounds_of_numpy` |
| 710270 | `convert_calendar` ended in a `TypeError` if the bounds stayed in the old calendar. | Such bounds are dropped. | `test_bounds_of_another_calendar_are_not_sent` |

The programs now open only sources with steps of 700 hours with `time_overlaps="allow"`. Their draws and their excuses are as they were.

## Differences that the reference lists, and the programs do not know

| Seeds | |
|---|---|
| 700068 | After a line was fitted along `lat`, `regrid` has no bounds of `lat`, since a reduced dimension loses them. |
| 701293 | The order of a Dataset's dimensions after `broadcast_like`, as in [3084](3084-two-seeds-examined.md). |
| 701212, 701341 | A sum of unsigned integers is int64 in further arithmetic. The values are equal. This is newly listed: with NumPy's type, a negative difference of two sums would fail the job. |
| 702112, 710065, 710113 | `groupby("lat")` of unsorted labels drops the other coordinates along `lat`, so grouped arithmetic has or lacks one. |
| 702080 | `reindex_like` puts new labels into the cells, which lose their bounds. |
| 702019, 702334 | xarray's own rounding of float32 sums, and its integers that wrap. |
| 710014 | Booleans with gaps are float32 where xarray's are float64. |

## Not listed, and open

| Seeds | |
|---|---|
| 701005, 702018 | `unstack` is refused as changed. The digest of a level that only the writer works out names its source, which is another in a joint request. Expected to fail in `test_rare_differences.py`; 701005 has no `coarsen`, and its cause was not confirmed. |
| 701406 | A weighted Dataset loses a scalar coordinate. Expected to fail there too. |
| 702001 | xarray makes a coordinate of a variable that is named like a window's dimension. |
| 702247 | A weighted covariance of infinities with a constant has other infinities and NaN. |
| 702298 | Booleans that are padded by nothing stay booleans, where xarray has objects. |
| 710299 | A NetCDF file has empty text for the NaN that pads labels of text. |
| 710310 | October 1582 ends on the 31st, and in xarray's `resample` on the 21st. |
| 710388 | `concat` refuses parts of which only some have labels along a dimension. |

## The last run

404 seeds from 710000 gave 10,082 programs on 1b9c2819: 9,798 were the same, 276 had a listed refusal or overflow, and 8 showed something. Two of those were mended afterwards (710016, 710270), three are listed differences, and three are not.
**No run of 10,000 has been free of finds.** Before it, about 17,000 programs from seeds 700000, 701000 and 702000 ran on earlier code.

A further 4,995 programs, from 200 seeds of 720000:720404 on 1589cd9c, showed seven differences, which were not examined: int64 for float64 (720081, 720091, 720100), a refusal (720058), empty text for NaN labels in NetCDF (720164), an order of dimensions (720148), and NaN for 0 in an empty last period with `closed="right"` (720232).
