# 4040: Gaps and omissions that the first fixes left

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

**How it showed.** A tester who had not written [3840](3840-every-seam-between-files-is-checked.md) joined 28 kinds of series in 8 ways, whole and without one file, and tried about 50 other joins. Calendars, monthly means, dekads, jittered times and changes of frequency were all right. These were not:

| Input | What happened | Now |
|---|---|---|
| `combine_by_coords`, with an extra variable in one file | Sound files were refused. If the variable began just after a missing file, that went unnoticed, since each set of variables was joined apart. | Datasets that only continue each other are split by variable. |
| `merge`, or `concat_dim=None`, of yearly files | A count of 2,922 for 3,652. | Refused at the call, since a merge has no seam in the plan to carry the gap. |
| Overlapping forecasts, each trimmed to its first day | 40 for 48. The other files' dates covered the missing one. | If files overlap, the labels are checked too. A recurring gap in those is a selection. |
| One source of NetCDF files or stores, joined along lead times or numbers called `time` | 10 for 12. GRIB and `concat` refused the same. | Refused alike. |

**Not chosen.** Always splitting by variable would join the copies of a land mask that files of two variables share, whose labels repeat. Checking the starts of overlapping files would refuse CMIP's files of unequal lengths.

## Overwriting one period of a series

[3841](3841-a-series-records-the-versions-of-its-inputs.md) refused only if the new and an outdated file had read exactly the same elements, and otherwise warned. A baseline of one step is read with the year, so two years then had anomalies from different baselines.

| Option | |
|---|---|
| Refuse if the elements overlap | A record has no end dates, so the engine would have to compare them. Another model at the same path would still be mixed in. |
| **Refuse whenever an outdated file stays** | Chosen. It is the rule for adding a period, and deletes the exception. |

The cost: a loop that overwrites corrected years one by one needs `series=`.

## What a copy omits

Groups below the source, labels of a dimension that no variable has, and an unreadable auxiliary coordinate of Zarr are now named in a warning. A refusal would stop sound stores, since xarray's `drop_vars` leaves such labels behind, and no value is wrong without them. Any folder of a Zarr group that is no array counts as a group, which costs no request.

**Left open.** A series' last file may end in a partial season or window, and a later period is added beside it. A missing year is not noticed along a dimension `year` of yearly statistics, which has the same form as two chosen years. Nor is a lead time that each of several GRIB forecasts lacks.

**Test.** `test_seams.py`, `test_omissions.py` and `test_netcdf_series_sources.py` in `tests/formats`.
