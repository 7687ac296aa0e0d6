# 2376: A third operand's coordinate was lost

Subsystem: Selections, labels and coordinates

**Found by** independent testing of suspicions, g34, and the random program of seed 97097.

**How it showed.** `(a - b + c).mean("lat")` lacked a coordinate that `c` has along `lon`.

**Cause.** `a` and `b` disagreed about one of that name along `lat`. The planner reads no values, and kept its dimension.

**Fix.** Python drops a coordinate that a conflict has removed, once another operand has its name. That may ask the engine once more for each operator. A grouped `fillna` of one group now has xarray's scalar key.

**Test.** `test_a_coordinate_outlasts_a_conflict_of_earlier_operands` in `tests/api/test_labels_in_another_order.py`.
