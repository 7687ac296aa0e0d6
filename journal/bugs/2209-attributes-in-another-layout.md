# 2209: An update to another layout dropped a user's attributes

Subsystem: Updates and edits

**Found by** independent testing of stored results, c30.

**How it showed.** A leap year turned one array into a group for each year, and its added attribute was gone.

**Cause.** Attributes were matched by path, in plain Zarr and in repositories.

**Fix.** They follow an array into the groups and back. Groups whose attributes differ are not joined.

**Test.** `test_attributes_follow_an_array_into_groups_and_back`.
