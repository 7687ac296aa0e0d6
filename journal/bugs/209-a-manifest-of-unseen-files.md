# 209: A job committed files that were staged on another mount

Subsystem: Committing and verifying Zarr results

**How it showed.** One node lacked DEST's mount, and staged its files in the empty mount point. The leader committed them, and no resume could work (g13).

**Cause.** The leader trusted the receipts, and looked for the files only after the commit.

**Fix.** It lists the staged files first, and commits nothing if one is absent.

**Cost.** One listing for each commit, beside a request that was there already.

**Test.** `no_manifest_names_a_file_that_was_staged_on_another_mount`.
