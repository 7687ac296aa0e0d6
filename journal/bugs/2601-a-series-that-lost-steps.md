# 2601: An update dropped the steps that a one-dimensional xarray operand had lost

Subsystem: Updates and edits

**Found by** independent testing of the fix in [2206](2206-elements-that-stood-in-for-lost-ones.md).

**How it showed.** `t2m - index` lost its first year when `index` did, since arithmetic keeps the common labels.

**Cause.** Such operands were not recorded. `window.time.dt.days_in_month` also shrinks, with a window that slides on purpose, and the two requests had the same plan.

**Fix.** Python notes in the literal's `cuts` where alignment has dropped other operands' dates for its sake. A concatenated series may be cut anywhere. An update is refused if a recorded step is missing at such a place. A series that is made from the labels never cuts, and one that lags cuts only at its end. `t2m.sel(time=index.time)` is a selection like any other.

**Test.** `test_an_xarray_operand_along_time_alone_is_a_source_too` and the two tests after it.
