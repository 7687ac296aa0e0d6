# 3525: `open_mfdataset(combine="nested")` summed across a missing file

**Found by** independent testing of Python and sources, q04.

**How it showed.** Monthly files without July, concatenated along time, gave a yearly total of 334 mm for 365. So did files that only a `preprocess` could join.

**Cause.** Gaps were found among the files of one source, and here each file is a source of its own.

**Fix.** Their scans carry one `file_set`. The catalog joins the dates of such sources, and notes the gaps by the rules of [2407](2407-missing-files-lowered-a-sum.md). So the planner refuses only what combines steps across one, and `time_gaps="allow"` accepts it.
Refusing when the files are opened would have been shorter, but would also refuse a copy, or the means of two distant years.

That is done only for files whose dates are an auxiliary coordinate, as WRF's are, since their concatenation has no dates to plan by.
Files that are put along a new dimension, and a variable that only some files have, are as the user has asked, and are not checked.

**Test.** `test_nested_files_hide_no_missing_one` and the three after it.
