# 2508: `reindex` to a finer grid kept the bounds of the coarse one

Subsystem: Reductions, expressions and climate indices

**Found by** independent testing of the fix of [2501](2501-bounds-were-lost.md), u07. It was never released.

**How it showed.** After `reindex_like(fine, method="nearest")`, a conservative `regrid` gave the new rows no weight.

**The cause.** Labels of both grids kept their wide cells, and the new ones ended at those.

**The fix.** Bounds go once a new label lies in an old cell. `regrid` refuses bounds that leave a cell no room. xESMF's edges of a finer grid are ignored, and no longer refused.

**The tests** are the last three in `tests/api/test_cell_bounds.py`.
