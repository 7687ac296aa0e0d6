# 483: The documented equivalents of CDO and xclim differed where values are missing

Subsystem: Reductions, expressions and climate indices

**How it showed.** Our lines for `monsum` and `yearsum -gtc` gave 0 where CDO gives missing, and the one for `runmean` NaN where it has a value (j08). The line for xclim's rule kept a leap year that lacked a day (j11).

**Cause.** The page's lines were tested only on complete data, and the rule not at all. The engine agreed with xarray.

**Fix.** The lines have `min_count`, a mask and `min_periods`. The rule compares with the year's length.

**Test.** `test_a_row_for_cdo` runs every row with gaps too, and `test_the_rows_for_xclim` runs the rule.
