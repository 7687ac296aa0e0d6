# 703: Selected points lacked their labels

Subsystem: Selections, labels and coordinates

Status: superseded by [1020](../1020-one-schema-for-each-array-in-the-planner.md), [1041](../1041-python-keeps-no-schema-of-its-own.md)

**How it showed.** `isel` with a labelled indexer gave no labels to a dimension that had only other coordinates. Random programs also found that points
along the years of a `groupby` came back along `time`, and that a step on a Dataset in two calendars ended in a traceback, as did numbered years beside those of a `groupby`.

**The cause.** A result had one view for each dimension, so new labels could only replace its coordinates. Years were numbered for the engine only if
the points lay along another dimension.

**The fix.** A `take` may keep the coordinates of a dimension without labels. The new labels then have a view of their own, under their qualified
name. Years are numbered for all points. Labels of two calendars are refused, and a variable sheds another's years before its own get that name.

**The cost.** One more optional field in a plan.

**The tests.** `test_an_indexers_labels_stand_beside_the_other_coordinates`, `test_points_may_lie_along_the_years_of_a_groupby`, `test_variables_in_two_calendars_cannot_be_joined`,
`test_years_that_are_numbers_may_stand_beside_those_of_a_groupby`.
