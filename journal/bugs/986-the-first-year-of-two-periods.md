# 986: Subtracting the first periods of two selections was refused

Subsystem: Selections, labels and coordinates

**How it showed.** `late.resample(time="YS").mean().isel(time=0) - early.resample(time="YS").mean().isel(time=0)` was refused if both were selected from one source.
So were the first months of two climatologies, and one element of two arrays with assigned labels. xarray drops the label.

**Cause.** [Journal 984](984-labels-and-names-of-everyday-code.md) compares the labels of different sources or groupings. What is selected before a grouping, and assigned labels, change them too.

**Fix.** Those count as different origins.

**Cost.** Python reads the metadata twice more for such an expression.

**Test.** `test_a_selected_label_stays_exactly_where_the_operands_agree`.
