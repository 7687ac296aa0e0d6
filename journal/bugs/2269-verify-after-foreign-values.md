# 2269: `verify` passed a repository whose values another program had changed

Subsystem: Committing and verifying Zarr results

**Found by** independent testing of stored results (g32).

**How it showed.** It exited with 0, with a warning. For plain Zarr it fails.

**Cause.** It checked only that the branch's files were there.

**Fix.** After a foreign commit it compares the result's own arrays with Gridshift's newest snapshot. Rewritten manifests and coordinates with the same values pass. If that snapshot's manifests have been collected, or it was an edit that has expired, only the warning remains.

**Test.** `test_icechunk_commits_on_top_and_collects_garbage`.
