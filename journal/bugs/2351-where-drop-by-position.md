# 2351: `where(drop=True)` kept the mask's positions

Subsystem: Selections, labels and coordinates

**Found by** independent testing of the Python client, d01.

**How it showed.** A mask with ascending latitudes kept the other hemisphere.

**Cause.** The values were masked after alignment, and the rows chosen before it.

**Fix.** Both come from the aligned mask. It costs nothing.

**Test.** `test_the_result_is_xarrays` in `tests/api/test_labels_in_another_order.py`.
