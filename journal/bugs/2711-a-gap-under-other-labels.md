# 2711: A missing file passed after time got other labels

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

**Found by** independent testing of sources, x02, x15 and x16.

**How it showed.** A sum was a month too low after `convert_calendar`, `stack` or `assign_coords`, and `diff` crossed the gap. It also passed under a mask of one year, along WRF's `Time`, and along a forecast's `step`.

**Cause.** The gap's dates were compared with the axis's present labels, and only for reductions and functions of series.

**Fix.** An axis is traced back to the source's steps. An expression of one variable at steps that overlap and differ counts as combining them.
Along a dimension without dates, the gap is found by its index. Steps that were chosen by position, and end beside a gap in the same year, are refused too.

**Test.** `test_only_requests_that_would_hide_the_gap_are_refused`.
