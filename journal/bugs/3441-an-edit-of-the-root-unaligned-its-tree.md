# 3441: An edit of the root left its tree unaligned

Subsystem: Updates and edits

**Found by** independent testing of edits, o03.

**How it showed.** `open_datatree` failed after a new variable, an append without labels, or an append beside a group with a copy of the labels.

**Cause.** [3010](3010-edits-and-other-groups.md) looked only for groups that inherit labels, since nothing says whether groups are meant as a tree.

**Fix.** xarray is asked. If the store opens as a DataTree now, an edit after which it would not is refused. Groups that are no tree are no obstacle. An edit that appends or adds a dimension reads the labels of all groups for that.

**Cost.** Who appends to the root and then to an aligned group must now begin with the group. That order stays allowed, since there is no other, and the tree does not open between the two calls.

**Tests.** `test_an_edit_of_the_root_leaves_a_tree_aligned` and the next. `test_an_append_leaves_out_no_group_that_inherits_its_labels` ended with such an append, which is now refused.
