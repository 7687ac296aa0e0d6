# 2370: Booleans that were shifted with 0 became integers

Subsystem: Selections, labels and coordinates

**Found by** independent testing of the Python client, d07.

**How it showed.** `~hot.shift(time=1, fill_value=0)` gave -1 and -2.

**Cause.** The types were promoted, where xarray's `shift` and `pad` cast the fill value.

**Fix.** It is cast if the type can hold it. It costs nothing.

**Test.** `test_a_fill_value_or_a_position_has_xarrays_type` in `tests/api/test_label_types.py`.
