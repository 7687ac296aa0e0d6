# 789: xarray's selection moved when its store was rewritten

Subsystem: xarray objects as sources

**How it showed.** `source(ds.sel(time="2001"))` gave the mean of 2000, after the store had been written again with an earlier year. `ds.sel(lat=20)` gave 40 degrees after the latitudes were reversed.

**Cause.** xarray keeps a selection as positions. Those were compared with the labels when `source` was called, and not [pinned](../165-what-positions-meant.md).

**Fix.** The selected labels are pinned, so an append changes nothing, and a shift is refused. For a dimension that was not cut, see [796](796-a-selection-that-kept-everything.md).

**Cost.** A saved plan of such an object runs only on the same labels.

**Test.** `test_a_selection_by_xarray_keeps_its_dates`.
