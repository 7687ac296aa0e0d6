# 2377: The masks of regions were not treated as operands

Subsystem: Selections, labels and coordinates

**Found by** independent testing of the unreleased changes, p05 and p06.

**How it showed.** A regional mean replaced the file of its own masks, and `weighted` lost a grid mapping.

**Cause.** Only `literal` noted the files of an operand.

**Fix.** `regions` notes them too.

**Test.** `test_weights_of_regions_are_an_operand_like_any_other` in `tests/api/test_labels_in_another_order.py`.
