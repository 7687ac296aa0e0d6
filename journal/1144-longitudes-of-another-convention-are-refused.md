# 1144: A box of longitudes in another convention is refused

Subsystem: Selections, labels and coordinates

Supersedes the warning of 480 and 563.

**The problem.** `lon=-10..30` on a grid from 0 to 360 gave 0 to 30, with a warning. `nearest:-70` gave 0, with none.

| Option | |
|---|---|
| The whole box | In Python that is not xarray's answer. On the command line alone it would give one plan two meanings. |
| **Refuse, and spell the box in the grid's labels** | Chosen, for both. The test runs the spelling that the error gives. |

A range is refused only if it misses a label that lies in the box after a turn. So -10 to 360 is fine, and so is a regional grid that the box merely exceeds.
The old warning also met `180..360` on a grid from 0 to 359.75, for the meridian 0. That is how people write "to the edge", so an end at a multiple of 180 does not count.
An open range such as `-10..` loses nothing, and is xarray's.

A dimension is a longitude by its name, `lon` or `longitude`, or by CF's units for one. At first only the name counted, and `xt_ocean` still lost its west.

**Tests.** `test_longitudes_of_another_convention_are_refused_with_their_spelling`, `test_longitudes_beyond_the_grid_that_lose_nothing_are_selected_as_in_xarray`.
