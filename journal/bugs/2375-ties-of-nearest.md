# 2375: Nearest interpolation broke ties otherwise

Subsystem: Selections, labels and coordinates

**Found by** independent testing of the Python client, d16.

**How it showed.** On a grid of 0.1 degrees, a fifth of the midpoints took the other neighbour.

**Cause.** SciPy rounds a midpoint in the labels' type. `interp` used float64, and `interpolate_na` knew only distances.

**Fix.** `interp` uses the labels' type. `interpolate_na` is sent the first label, as a step that occurs 0 times: a new field would have changed the recipes of stored results.

**Test.** `test_nearest_fills_a_gap_between_tenths_as_xarray_does` in `tests/api/test_labels_in_another_order.py`.
