# 3490: An area mean lent its grid mapping to another grid

Subsystem: Selections, labels and coordinates

**Found by** independent testing of the Python API, q08 and q09. It came with [2715](2715-a-mask-dropped-the-grid-mapping.md), so 0.7.0 does not have it.

**How it showed.** `era5.where(cordex.mean(["rlat", "rlon"]) > 270)` had CORDEX's rotated pole, so CDO misplaced every value. Weighted area means of two models could not share a store.

**Cause.** An expression took the grid mapping of any operand that had one.

**Fix.** A mapping that only some operands had is written only if the result still lies on the grid of a variable that has it: it has two of that variable's dimensions, and one of the last two. Otherwise it has none, as in 0.7.0.

**Tests.** `test_an_area_mean_lends_its_grid_mapping_to_no_other_grid` and the one after it.
