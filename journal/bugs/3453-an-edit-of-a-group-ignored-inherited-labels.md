# 3453: An edit of a group ignored the labels that it inherits

Subsystem: Updates and edits

**Found by** independent testing of these fixes, t01.

**How it showed.** Values with reversed latitudes went into a group of a DataTree, whose root alone has `lat`. An append also gave the group those labels, and so turned its earlier steps upside down.

**Cause.** New labels were compared only with the group's own.

**Fix.** Where the group has a dimension without labels, the nearest group above that has them, at that length, is asked. Other labels are refused, and so is an append along that dimension.

**Tests.** `tests/api/test_edits_of_groups.py`.
