# 265: Selecting points along a dimension that an operand had dropped

Subsystem: Selections, labels and coordinates

**How it showed** (c23). Along a track, `t - t.isel(time=0)` subtracted the first point's value at every point.

**The cause.** The points were pushed down into the operand, which then had two axes named `time`. Both were taken for the dropped one.

**The fix.** The dropped axis is picked from too, at its one position, and so becomes part of the points' axis. No array has two axes of one name.

**The cost.** None.

**The test.** `test_points_may_lie_along_a_dimension_that_an_operand_has_dropped`.
