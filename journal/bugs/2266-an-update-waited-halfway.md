# 2266: An upload in doubt left an update half installed for 15 minutes

Subsystem: Committing and verifying Zarr results

**Found by** independent testing with rolling restarts (m08).

**How it showed.** Two leaders were stopped while they published to S3. The next update committed, failed, and left a result that `gridshift.open` refused.

**Cause.** The update met the unsettled record only after its commit, and waited for it.

**Fix.** It guards those keys at once, which makes the wait needless.

**Test.** `test_an_update_does_not_stop_halfway_for_an_upload_in_doubt`.
