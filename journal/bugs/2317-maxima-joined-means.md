# 2317: Maxima of daily means went into a store of means

Subsystem: Updates and edits

**Found by** independent testing of stored results, c07.

**How it showed.** `time: mean time: maximum` passed for `time: mean`.

**The cause.** Any `cell_methods` that began with the store's passed, since xarray's reductions add no method.

**The fix.** The methods must agree along each dimension that the store's name. A mean of means counts as a mean, and likewise for sums and extremes. A store in which xarray has left an outdated `cell_methods` now needs `assign_attrs`.

**The test.** `test_an_attribute_that_contradicts_the_store_is_refused` in `tests/api/test_edit_meaning.py`.
