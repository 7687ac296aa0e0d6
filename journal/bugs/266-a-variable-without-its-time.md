# 266: A static variable from `isel(time=0)` was resampled with its Dataset

Subsystem: The Python client and the command line

**How it showed** (c21). A land mask from `isel(time=0, drop=True)` was NaN in all months but the first after its Dataset was resampled.

**The cause.** The engine keeps such a dimension with length 1, and Python passed steps along it on to the variable.

**The fix.** In a Dataset, only the dimensions that xarray shows count. The variable is treated as any other without time.

**The cost.** None.

**The test.** `test_a_variable_without_its_time_is_static_in_a_dataset`.
