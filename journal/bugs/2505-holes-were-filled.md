# 2505: `regrid` gave values where the source has no cells

Subsystem: Reductions, expressions and climate indices

**Found by** independent testing (d13 and g28), and the list of known bugs (W19).

**How it showed.** After `where(mask, drop=True)`, an island of one row filled half of the sea beside it. `bilinear` interpolated across any hole, and `nearest` reached around the globe. `na_thres` overlooked the part of a cell beyond the source.

**The causes.** A hole was only a long step with a short one on both sides. The other methods never looked, and `na_thres` counted only cells that exist.

**The fix.** `weights/holes.py` finds holes for all methods. A step is one if it abruptly has room for another row, unless it begins a lasting coarser part of the grid. Comparing with the median step would have refused stretched ocean grids.
`conservative` refuses a hole without bounds. `bilinear` gives NaN in it, and `nearest` outside the source's cells, so dropped cells act as masked ones do. That departs from CDO's `remapnn`.
With `na_thres` below 1, uncovered area is the weight of an added row or column of NaN, which keeps one read. By default a partly covered cell still gets the mean of that part, as in CDO.

Labels alone cannot tell three or more evenly spaced lone rows from a coarser part.

**The tests** are in `tests/api/test_grid_holes.py`.

X11 was no bug of ours. For cells 180 degrees wide, CDO 2.1.1 gave only missing values, and ours equal the exact overlaps (`test_cells_as_wide_as_a_hemisphere_are_exact`).
