# 796: A selection that kept every date took in appended dates

Subsystem: xarray objects as sources

Status: superseded by [1121](../1121-xarray-object-pins-its-labels.md)

**How it showed.** `source(ds.sel(time="2011"))`, of a store that held only that year. After 2012 was appended, its mean was that of both years.

**Cause.** Nothing tells such a selection from none, and a dimension that was not cut followed its source ([789](789-what-xarray-had-selected.md)).

**Fix.** The scan remembers the length and the labels' digest of each whole dimension. If a plan finds other labels, it cuts the dimension to that length and pins it. So an append changes nothing, and a shift is refused.
Cutting always would triple the operators, of which a plan may have 256. NetCDF files are known by the plan without the cut, so a baseline stays the same one.

**What is left.** A plan that was saved before the append follows its source, as that of a path does. Pinning it would refuse a plan of a plain `source(ds)` on any other archive, and xarray keeps no trace of the selection. It has an expected failure.

**Cost.** Each look at such a source reads its labels twice.

**Test.** `test_a_selection_by_xarray_that_kept_all_dates_takes_in_no_new_ones`.
