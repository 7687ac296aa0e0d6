# 486: `--chunks` changed which dimension was reduced

Subsystem: Selections, labels and coordinates

**How it showed.** Of `x(time, valid)`, `--reduce mean` reduced `time`, but with `--chunks valid=month` it reduced `valid` (j12).

**Cause.** One function found both the axis that is cut into periods and the one that an aggregate means.

**Fix.** If the two would differ, the request must name its dimension. Choosing `time` would have changed, in silence, what such a command did before.

**Test.** `the_shape_of_a_tile_does_not_choose_among_dimensions_of_dates`.
