# 2354: Stacked cells were matched by position

Subsystem: Selections, labels and coordinates

**Found by** independent testing of the Python client, d08, and independent testing of the unreleased changes, p01 and p02.

**How it showed.** `reindex_like`, `sortby`, `drop_sel`, masks, keys and weights ignored the order of cells. `sel` of a level kept the stacked dimension.

**Cause.** The template of a stacked array has no index, and only lazy operands were compared.

**Fix.** Selections give xarray a template with the MultiIndex. Every xarray argument passes `_meeting`, which compares the levels. `reindex` and `interp` along a stacked dimension are refused. A selection of cells asks the engine once more.

**Test.** `test_stacked_cells_are_not_taken_by_position` in `tests/api/test_labels_in_another_order.py`.
