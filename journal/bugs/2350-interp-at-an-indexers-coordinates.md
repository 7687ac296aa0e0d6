# 2350: `interp` used an indexer's coordinates in place of its values

Subsystem: Selections, labels and coordinates

**Found by** independent testing of the Python client, d06.

**How it showed.** `interp(time=fc.valid_time)` gave the analysis at the forecast's start for every lead time.

**Cause.** The points were read from the labels of xarray's result, which are the indexer's own coordinates.

**Fix.** xarray parses each indexer again, bare. The labels stay xarray's. It costs nothing.

**Test.** `test_the_result_is_xarrays` in `tests/api/test_labels_in_another_order.py`.
