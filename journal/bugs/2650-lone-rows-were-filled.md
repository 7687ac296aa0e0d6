# 2650: `regrid` filled the gaps between evenly spaced lone rows

Subsystem: The Python client and the command line

**Found by** the work on [2505](2505-holes-were-filled.md), which left it open.

**How it showed.** After `where(mask, drop=True)`, islands of one row gave values to the sea between them.

**Cause.** By their labels they look like a coarser part of the grid.

**Tried, and undone.** The source still has the dropped rows, so holes were also sought among the rows' positions in it: steps could change gradually, but not jump.
Independent testing (z06, z07) showed that sound grids jump too. A stride leaves one short step at a kept edge or at the seam of the longitudes, and so does a nearest selection beyond the edge. All other steps then counted as holes: `"bilinear"` gave NaN nearly everywhere, and `"conservative"` was refused.
That is worse than the bug. Excusing a short step at either end would not settle it, since an island of two rows before lone ones has the same positions. The bug stays open.

**Test.** `test_nothing_is_filled_between_evenly_spaced_lone_rows` is expected to fail. Another attempt must pass `test_the_short_last_step_of_a_thinned_grid_makes_no_holes`.
