# 806: A coordinate whose folder was lost went unnoticed

Subsystem: Zarr, codecs and CF conventions

**How it showed.** Without the folder `lat`, a job succeeded and its result had no latitudes, though the consolidated metadata listed them.

**Cause.** Only folders that a listing found were compared with the consolidated metadata. In a bucket, a folder is gone with its last object.

**Fix.** The name of each dimension is compared too. A variable's folder is not, since people remove those on purpose.

**Cost.** One more request in planning, if a dimension of a Zarr v2 store has no coordinate. In v3 the group's document is now read once less.

**Test.** `test_a_dimension_that_has_lost_the_folder_of_its_labels`.
