# 2355: `first` and `last` of a region depended on the chunks

Subsystem: Selections, labels and coordinates

**Found by** independent testing of the Python client, d03.

**How it showed.** `groupby("valid_time").last()` gave another forecast than the latest.

**Cause.** Cells are listed chunk by chunk, to read each chunk once. Only `reduce` asked for xarray's order, and not after `groupby_bins`.

**Fix.** That order is the default. Only reductions that are known to ignore order get the other. The rest may read a chunk several times.

**Test.** `test_the_result_is_xarrays` in `tests/api/test_labels_in_another_order.py`.
