# 3525: `open_mfdataset(combine="nested")` summed across a missing file

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

**Found by** independent testing of Python and sources, q04.

**How it showed.** Monthly files without July, concatenated along time, gave a yearly total of 334 mm for 365. So did files that only a `preprocess` could join.

**Cause.** Gaps were found among the files of one source, and here each file is a source of its own.

**Fix.** Their scans carry one `file_set`. The catalog joins the dates of such sources, and notes the gaps by the rules of [2407](2407-missing-files-lowered-a-sum.md). So the planner refuses only what combines steps across one, and `time_gaps="allow"` accepts it.
Refusing when the files are opened would have been shorter, but would also refuse a copy, or the means of two distant years.

That is done only for files whose dimension is named time and has no labels, as WRF's, since their concatenation has no dates to plan by.
Files that are joined along another dimension, a variable that only some have, and one that a `preprocess` has reduced over time or given to a function, are as the user has asked, and are not checked.

The first version refused files of stations, tables of observations, and a set whose first variable is static (independent testing, s52). It also took two scenarios with one first file for one set (s53, s57).

**Left.** Files that each have a scalar date are not checked. The catalog does not read those dates, and a refusal on opening would hit copies too.
Nor are those whose time a `preprocess` renames or reduces, or WRF's if they overlap or are nested with members (s62). Each would need a guess at what the user joins.

**Test.** `test_nested_files_hide_no_missing_one` and the tests after it. The last is expected to fail.
