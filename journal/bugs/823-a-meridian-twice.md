# 823: A box of longitudes took both 0 and 360

Subsystem: Selections, labels and coordinates

**How it showed.** On a grid with both 0 and 360, `--sel lon=-30..,..30` gave both columns, so an area mean counted that meridian twice. A second reader found it.

**Cause.** A box in another convention was laid on every turn of the grid.

**Fix.** It is laid on the first turn alone. Ranges in the grid's own labels are still taken as typed, as in xarray. On descending longitudes a box in another convention is still refused, or cut with a warning, and the reference now says so.

**Cost.** None.

**Test.** `test_a_list_on_an_unusual_grid_takes_each_part_once`.
