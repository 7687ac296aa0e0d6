# 3010: An append to a group was invisible, and one at the root broke its tree

Subsystem: Updates and edits

**Found by** independent testing of edits, i01 and i02.

**How it showed.** An append to `archive.zarr/daily` returned, and xarray went on showing the old steps. After an append at the root of a DataTree, whose groups inherit its time, the tree could not be opened.

**Cause.** An edit looked only at the group that it was given.

**Fix.** An edit that can change metadata is refused if a group above it has consolidated metadata that lists it, also through a link (o02, o07). An append is refused if a group below has an array of the root's length along that dimension, and no labels of its own. A group that is not consolidated, or that has its own labels, is changed as before. That costs two reads for each edit, and a listing for each append.

**What stays.** An update or an overwrite of such a group is not seen from the root until that is consolidated again (o02). A job writes nothing outside its DEST, and a refusal would stop those who consolidate after each update. `test_an_update_of_a_group_is_seen_from_its_consolidated_root` is expected to fail.
A group with labels of its own, or a dimension without labels, may end up with another length than the root's, as it does by xarray's `to_zarr` (o03). `open_datatree` then refuses the store. Each group still opens, and nothing says that it was meant to be a tree. `test_an_edit_of_the_root_leaves_a_tree_aligned` is expected to fail.

**Tests.** `test_a_group_is_not_changed_behind_the_consolidated_metadata_of_its_root` and `test_an_append_leaves_out_no_group_that_inherits_its_labels`.
