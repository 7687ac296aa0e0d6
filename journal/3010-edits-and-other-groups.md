# 3010: An append to a group was invisible, and one at the root broke its tree

**Found by** independent testing of edits, i01 and i02.

**How it showed.** An append to `archive.zarr/daily` returned, and xarray went on showing the old steps. After an append at the root of a DataTree, whose groups inherit its time, the tree could not be opened.

**Cause.** An edit looked only at the group that it was given.

**Fix.** An edit is refused if a group above it has consolidated metadata that lists it. An append is refused if a group below has an array of the root's length along that dimension, and no labels of its own. A group that is not consolidated, or that has its own labels, is changed as before. That costs two reads for each edit, and a listing for each append.

**Tests.** `test_a_group_is_not_changed_behind_the_consolidated_metadata_of_its_root` and `test_an_append_leaves_out_no_group_that_inherits_its_labels`.
