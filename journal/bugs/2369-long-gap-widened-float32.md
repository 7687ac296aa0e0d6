# 2369: A long gap made float32 float64

Subsystem: Selections, labels and coordinates

**Found by** independent testing of the Python client, d04.

**How it showed.** After `reindex(fill_value=-999.9)`, days of exactly 0.1 mm counted as above 0.1.

**Cause.** A long gap was a literal of the fill value's own type.

**Fix.** It is a literal of False, which widens nothing, and is filled as a short gap is. That adds one map.

**Test.** `test_a_fill_value_or_a_position_has_xarrays_type` in `tests/api/test_label_types.py`.
