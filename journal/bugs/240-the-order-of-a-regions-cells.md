# 240: A function got a region's cells in chunk order, not row by row

Subsystem: Users' functions

**How it showed.** `groupby(raster).reduce(func)` gave 4 for 2, and another answer after a rechunk of the source (c22).

**Cause.** Cells are sorted by chunk, so that each chunk is read once. No built-in reduction depends on their order.

**Fix.** For a function they stay in xarray's order, row by row.

**Cost.** With a function, a source that is tiled in space is read once for each row of a tile.

**Test.** `tests/api/test_user_functions.py`: `test_a_function_gets_the_cells_of_a_region_row_by_row`.
