# 2353: A scalar indexer lost its coordinates

Subsystem: Selections, labels and coordinates

**Found by** independent testing of the Python client, d18.

**How it showed.** Stations that were picked one by one and concatenated had no names, and met other stations' observations.

**Cause.** Only indexers with dimensions went through xarray.

**Fix.** `sel` and `isel` attach the new scalar coordinates of all indexers. The selection itself is as before, so it needs no pin.

**Test.** `test_the_result_is_xarrays` in `tests/api/test_labels_in_another_order.py`.
