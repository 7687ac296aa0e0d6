# 3488: Bounds stayed with labels of other cells

Subsystem: Selections, labels and coordinates

**Found by** independent testing of the Python API: q06, q07, q10, q11, q12 and q14. All came with [2501](2501-bounds-were-lost.md), so 0.7.0 has none of them.

| How it showed | Cause and fix | Test in `test_cell_bounds.py` |
|---|---|---|
| After `sel(method="nearest").assign_coords(...)`, another grid's labels had the picked cells' bounds, so CDO's means and `regrid` were off. | A nearest label always lies in the old cell. Bounds now go if a repeated cell gets different labels, or if labels move within cells that have gaps between them. | `test_nearest_cells_under_other_labels_have_no_bounds` |
| Daily means that were lagged by a day kept the old days' bounds. | A label on a cell's end counted as inside it. One that moves from one edge to the other now drops the bounds. | `test_periods_that_are_lagged_by_one_lose_their_bounds` |
| A grid that was moved by half a cell was regridded as if it were not. | The unmoved bounds were tried first. Either labels or cells may have been misplaced, so the bounds go. | `test_a_grid_that_is_displaced_within_its_cells_has_no_bounds` |
| A region on a larger grid had NaN among its bounds, and `cdo fldmean` gave NaN. | NaN marks unknown edges for `regrid`. A NetCDF file now leaves such bounds out. A Zarr result keeps them, for a later `regrid`. | `test_a_file_has_no_bounds_of_which_some_are_unknown` |

Two are consequences of keeping bounds, and have an upgrade step: a thinned grid keeps its narrow cells (q12), and a store with time bounds takes no steps without them (q11).
A move of up to 5% of the narrowest cell counts as rounding (s64). CESM's times that are moved from the end of their cells to the start lose their bounds, as in 0.7.0, since a lag of -1 has the same numbers (s61).
Nearest labels that equal the old ones are such a thinning, also in an xarray Dataset.
