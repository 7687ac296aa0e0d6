# 563: Sound lists of longitudes were refused or gained labels

Subsystem: Selections, labels and coordinates

Status: partly superseded by [1144](../1144-longitudes-of-another-convention-are-refused.md)

**How it showed.** After [journal 480](480-boxes-of-longitudes.md), `lon=330..360,0..30` was refused as an overlap. On a grid that repeats its first meridian, or is wider than 360, `0..30,60..90` gained labels. On a descending grid, a list was cut without a warning.

**The cause.** Every box was taken modulo 360, and no closed piece of a list could warn.

**The fix.** A box in the grid's own labels stays as typed. One that only touches the seam leaves that meridian to the piece that names it. The others are cut to the grid, so any piece that still reaches beyond it can warn.

**The cost.** None.

**The test.** `test_a_list_takes_each_box_of_longitudes_in_any_convention`, `test_a_list_on_an_unusual_grid_takes_each_part_once`.
