# 2372: `dot` and `where` followed `arithmetic_join`

Subsystem: Selections, labels and coordinates

**Found by** independent testing of the Python client, d19.

**How it showed.** Under `arithmetic_join="outer"`, `dot` was NaN everywhere.

**Cause.** Both were aligned as operators are.

**Fix.** They keep the common labels, as in xarray.

**Test.** `test_dot_and_where_keep_the_common_labels_under_any_arithmetic_join` in `tests/api/test_labels_in_another_order.py`.
