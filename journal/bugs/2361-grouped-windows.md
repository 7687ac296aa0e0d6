# 2361: Grouped windows lost their pin and their dates

Subsystem: Selections, labels and coordinates

**Found by** independent testing of the Python client, d05 and d10.

**How it showed.** Each calendar day had the values of a later one once the source had moved on, and groups of dates were labelled 0, 1, 2.

**Cause.** `Windows.groupby` copied some fields of the grouped array.

**Fix.** It copies all. It costs nothing.

**Test.** `tests/api/test_pinned_coordinates.py` and `tests/api/test_labels_in_another_order.py`.
