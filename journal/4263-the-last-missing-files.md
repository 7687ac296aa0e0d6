# 4263: Bounds, years, lead times, and periods that the source had cut short

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

These were left open by [4040](4040-what-a-tester-found-at-the-seams.md) and [4060](4060-a-second-reading-of-limits-and-tests.md).

| Input | Now |
|---|---|
| Every second file of one step is missing, and bounds show it | The longest cell is the step, if it is much shorter than the distances. Files of several steps show their own step, so their bounds are not used: an hour's maximum every three hours is sound. In files of one step that needs `time_gaps="recurring"`. |
| Yearly statistics, joined along `year` | That dimension has seams, as `time` has. A new dimension of that name has none, since its labels are the user's choice. Months were left out: December to February has a gap in its numbers. |
| A lead time that all GRIB forecasts lack | The check of a single forecast applies to all. It refuses only what combines lead times. |

## A series' last season or window

A file recorded what it had read, and not what it had lacked.

| Option | |
|---|---|
| Refuse whenever a file has read the source's last step, and the source has grown | That is every year of the ordinary routine. |
| A rule for each operator that looks ahead | A list that would miss one. |
| Plan the old request on the grown source | Its plan would have to be stored, with its pickles, and is pinned to the old labels. |
| **Plan the old period with the new request** | Chosen. Both have one recipe. |

A record notes its period if it has reached an end of the source. If the source has since gained a step there, the new request is planned without its own choice of periods, and then for that period. The file is outdated if that reads the new step.
This also finds a last month that had 16 days, and a first window that an earlier year would fill. A window that the user's own selection cut at the source's end is refused too, which `series=` settles.
A request that cannot be planned so, such as one that picks its steps by a mask, is not checked.

**Tests.** `test_seams.py`, `test_whole_series.py` and `test_netcdf_series_sources.py` in `tests/formats`.
