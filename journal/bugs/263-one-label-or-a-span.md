# 263: `sel` by one date or a slice: later selections of time were ignored

Subsystem: Selections, labels and coordinates

**How it showed** (c03, c09). After `mask * t.sel(time="2000")`, later selections of time were ignored, so a summer mean was the year's.
`sel(time=slice(365, 3649))` selected years.

**The cause.** Python put off the question whether text had selected one label, and then asked the job's first source, which may have no time. It took
a label that repeats for one, and sent numbers as text.

**The fix.** `sel` asks the engine for the selected array's own labels, and decides at once. `Form.texts` and both later guesses are gone. A number is
refused as a label of dates, as in xarray. A take that no variable has a dimension for is refused.

**The cost.** `sel` by one label, or by a slice of integers, plans one series, and so reads the source's metadata. A label that does not exist is now
refused there, and not when the job is planned.

**The test.** `test_one_label_keeps_its_dimension_exactly_where_xarray_does`, `test_a_number_is_no_label_of_dates`.
