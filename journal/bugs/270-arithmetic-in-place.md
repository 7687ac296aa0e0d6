# 270: `-=` on a variable did not change its Dataset

Subsystem: The Python client and the command line

Status: partly superseded by [560](560-what-arithmetic-in-place-reaches.md)

**How it showed** (a21). `t = ds["t"]; t -= 273.15` left `ds` in kelvin.

**The cause.** Lazy arrays had no operators in place, so Python made a new array.

**The fix.** They have them now, and change all that shares the variable by name. That is what xarray does with Dask's arrays. Refusing would have
refused `ds["t"] -= 273.15` too.

**The cost.** None.

**The test.** `test_arithmetic_in_place_changes_the_dataset_too`.
