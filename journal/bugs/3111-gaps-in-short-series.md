# 3111: Two kinds of missing file passed in short series

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

**Found by** leads from testing the fix in journal 2711.

**How it showed.** Forty days without 11 to 20 January passed as an archive of a part of each month. A forecast could lack a step shortly before its frequency changed.

**Cause.** A gap of a third of a cycle counted as a season once the series reached up to its next place. And the step beside a gap was the longer of two medians of five distances, which the later frequency decided.

**Fix.** Within a month, that now takes a gap of half the month. Where the distances on both sides of a gap are equal and shorter than those medians, they are the step.
A forecast that lacks the last step but one before such a change can still have the files of one that changes earlier.

**Test.** `a_third_of_a_month_is_missed_in_a_short_series`, `a_step_is_missed_shortly_before_the_frequency_changes`.
