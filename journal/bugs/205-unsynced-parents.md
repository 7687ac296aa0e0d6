# 205: Folders above a result were not synced

Subsystem: Committing and verifying Zarr results

**How it showed.** By system calls: `--overwrite` and NetCDF results created the folders above DEST, and never synced their names (f16).

**Cause.** Both take a lock beside DEST before any job runs, and made its folder with a plain `mkdir`.

**Fix.** They sync the parent of each folder that they create. It costs one sync for each.

**Test.** `test_new_folders_above_a_result_are_synced`.
