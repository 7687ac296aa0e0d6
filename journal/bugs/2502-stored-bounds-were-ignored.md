# 2502: Stored bounds were ignored unless they were data variables

Subsystem: Reductions, expressions and climate indices

**Found by** independent testing: g36 and p04.

**How it showed.** A conservative `regrid` guessed the edges of cells if `lat_bnds` was one of xarray's coordinates, or if a file had xESMF's `lat_b`.
So it did for bounds that were added to an opened Dataset, or loaded with `decode_coords="all"`.

**The causes.** Python looked for bounds only among the planner's data variables. The planner kept only arrays that an attribute names. `source` of an xarray Dataset took bounds from its files, or dropped their name with the encoding.

**The fix.** Python sees all that the planner keeps, and the planner keeps `lat_b` and `lon_b` with their coordinate. As in xarray no selection cuts those, so each label finds its own two edges. A Dataset's own bounds go before its files'.
Results of such a source now store `lat_b` and `lon_b`.

**The tests** are `test_edges_are_found_however_they_are_stored` and those of xarray Datasets in `tests/api/test_cell_bounds.py`.
