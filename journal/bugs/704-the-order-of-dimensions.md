# 704: Dimensions came in another order than xarray's

Subsystem: Selections, labels and coordinates

**How it showed.** After `clim >= x.groupby(...)` and `array > dataset`, and for a grouped Dataset's variables without time, `values` had its axes in
another order than xarray's.

**The cause.** The left operand always led. In xarray an array leaves a comparison to a Dataset, and both leave it to a grouped operand, which Python then
calls with the sides swapped. Its grouped arithmetic puts a dimension first that a variable lacked, and its ufuncs go group by group.

**The fix.** The form follows those rules. No value changes.

**The cost.** None.

**The tests.** `test_a_climatology_to_the_left_of_a_comparison_gives_xarrays_order`, `test_the_variables_of_a_dataset_have_xarrays_order`.
