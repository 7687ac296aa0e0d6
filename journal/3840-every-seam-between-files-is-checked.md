# 3840: Every seam between files is checked

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

**How it showed.** Two years of monthly files that both lacked July gave yearly percentiles 1.6 K too low, without a warning. Twelve daily files without the seventh summed to 11 if each had a scalar date, or if a `preprocess` renamed or summed their time. `concat` and `combine_by_coords` of single files checked nothing.

**Cause.** Two guesses. [2407](bugs/2407-missing-files-lowered-a-sum.md) took any gap that recurs for a seasonal archive. [3525](bugs/3525-nested-files-hid-a-missing-one.md) marked only the sets of files whose dates the planner reads, and only in `open_mfdataset`.

## One source

A recurring gap now needs `time_gaps="recurring"`, which is the old default. Two cases still pass, since the files themselves show that none is missing:

- A file is longer than the cycle, so it has the same gap inside, as monthly files of daylight hours do.
- The gap is just 29 February, or 31 December of a leap year, after a file of several days, and the series never has that day.

A series that is mostly uneven used to have no gaps at all, so daily files of the 1st, 2nd, 4th, 7th, 8th and 12th passed. Its step is now the longest distance inside a file, or the shortest of all if each file has one time.

## Concatenations

`concat` checks its own seams, and every other way to join goes through it. It asks the engine (`find-gaps`), so the rules exist once.

| Option | |
|---|---|
| Compare the labels of the result | It refuses the first ten days of each of some complete files, and has nothing to compare after `sum("time")`. |
| Compare the dates of the files | It misses files that get their dates from a `preprocess`, refuses yearly forecasts that are joined by their starts, and costs a question to the engine for each file. |
| Do it in the catalog, as 3525 did | The catalog reads no scalar or auxiliary dates, and knows neither the parts' labels nor their selections. |
| Refuse at the call | It would refuse copies, and years far from the gap, which 0.8.0 computes. |
| **Even labels pass. Otherwise the files' dates decide, and without those the labels** | Chosen. The usual case costs nothing. |

The gaps are written into the plan's `concat`, and the planner treats them as missing files of its sources. It finds a gap by the result's dates, so a result with other labels, or with none, is refused at the call.
Members are checked one by one: in the union of their dates, one member would fill another's gap. A source that all parts read, such as a climatology, is left out for the same reason.

A gap is the user's own if the parts on both sides are selected by dates that leave it out. One side is not enough: `history.sel(time=slice(None, "2014"))` is the usual way to trim an overlap, and would hide a scenario's missing first year. In `open_mfdataset` no selection counts, since a `preprocess` may work it out from each file's own dates.

**Cost.** Tests that used the first four days of each year as yearly files were refused, as such an archive now is. `combine_by_coords` joins the files of each set of variables apart, so a file with an extra variable leaves a gap among the others, and needs `time_gaps="allow"`.

**Test.** `tests/formats/test_seams.py`, and the unit tests of `file_gaps.rs`. This supersedes 3525.
