# 480: Boxes of longitudes in another convention selected the wrong cells

Subsystem: Selections, labels and coordinates

Status: partly superseded by [1144](../1144-longitudes-of-another-convention-are-refused.md)

**How it showed.** On a grid from 0 to 360, `--sel lon=-30..,..30`, which our own warning advised, reduced the whole globe, and 0 to 30 twice (j03). Overlapping ranges of time counted twice too. `lon=330..390`, or any box on an ocean grid from -280, was cut without a warning (j04).

**Cause.** The pieces of a list were looked up one by one, and neither checked nor compared. The warning knew only two conventions.

**Fix.** A list is our own syntax, so it can mean what users intend: each box in it is taken modulo 360, from west to east. Pieces that still overlap are refused. A single range keeps xarray's meaning, and warns whenever a label that it leaves out lies in the box modulo 360.

**Test.** `test_a_list_takes_each_box_of_longitudes_in_any_convention`, `test_longitudes_of_another_convention_warn`, `bad_requests_say_what_to_change`.
