# 601: A cancel during publishing closed DEST on Azure

Subsystem: Committing and verifying Zarr results

**How it showed.** After Ctrl-C during publishing, `delete` needed `--force`, though no process had died.

**Cause.** The cancel dropped the leader's uploads, so they never had an answer, and their pending record ([201](201-late-publishing.md)) stayed.

**Fix.** Publishing by upload outlives the leader's scope, as staging does. Its files are committed, and the job's end publishes the same bytes.

**Cost.** Those uploads keep their memory until they end. A node that exits does not wait for them.

**Test.** `test_a_cancel_leaves_no_dest_on_azure_closed`.
