# 2507: The search for holes gave whole grids stripes of NaN

Subsystem: Reductions, expressions and climate indices

**Found by** independent testing of the fix of [2505](2505-holes-were-filled.md), u06. It was never released.

**How it showed.** `bilinear` gave NaN inside a sponge of three wide rows, and on a grid thinned to steps of one and two rows.

**The cause.** A fourfold step had to last for four rows to count as a coarser part, and one left-out row was a hole.

**The fix.** Three rows do up to a fourfold step, and `bilinear` and `nearest` bridge a single row. So more evenly spaced lone rows pass for a coarser part.

**The test** is `test_a_sponge_or_a_thinned_grid_has_no_stripes` in `tests/api/test_grid_holes.py`.
