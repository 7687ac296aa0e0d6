# 2352: Replacing a variable changed the Dataset's labels

Subsystem: Selections, labels and coordinates

**Found by** independent testing of the Python client, d21.

**How it showed.** `ds["tp"] = ds.tp.diff("time")` lost the first step, so later blocks were one step off.

**Cause.** A later outer join was to restore the labels, and the only variable that had them was gone.

**Fix.** A variable that replaces another is reindexed at once, and takes any index that it lacks. It costs nothing.

**Test.** `test_the_result_is_xarrays` in `tests/api/test_labels_in_another_order.py`.
