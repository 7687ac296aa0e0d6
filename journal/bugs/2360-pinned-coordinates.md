# 2360: Only indexes were pinned

Subsystem: Selections, labels and coordinates

**Found by** independent testing of the Python client, d09, independent testing of suspicions, g10, and independent testing of the unreleased changes, p03.

**How it showed.** After files were replaced, new values were committed under old dates, in an old order, or with old weights.

**Cause.** The planner does no I/O, and so had digests only of the labels of dimensions. Python also reads scalars, auxiliary coordinates and bounds.

**Fix.** `schema` returns a digest of each coordinate with its values, and opening a source checks those that a plan pins. `_pinned(dims)` covers every coordinate along only `dims` unless its caller names others, and `_meeting` covers those that an xarray argument shares with the array.

Two simpler designs would have refused sound work. One digest for a dimension and all along it would stop `sel(step=[...])` from running on the next forecast, whose `valid_time` differs. A digest of the source's whole coordinate would fail after any append.

`schema` now reads each auxiliary coordinate twice, and a plan with such pins is bound twice. Plans that 0.7.0 saved have no such pins.

**Test.** `tests/api/test_pinned_coordinates.py`.
