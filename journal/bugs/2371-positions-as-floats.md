# 2371: Positions and comparisons were read as floats

Subsystem: Selections, labels and coordinates

**Found by** independent testing of the Python client, d17, and independent testing of the unreleased changes, p07.

**How it showed.** The result of `argmax` could not index. A comparison after an empty period could not be inverted.

**Cause.** A map inherited a `_FillValue` from any operand that may have empty cells.

**Fix.** A comparison, a test and a cast to integers leave no missing value, and declare none.

**Test.** `test_a_fill_value_or_a_position_has_xarrays_type` in `tests/api/test_label_types.py`.
