# 2258: `cancel` without nodes reported `committed` for a result that was not there

Subsystem: Committing and verifying Zarr results

**Found by** independent testing of the operator's tools (f01).

**How it showed.** The only node died after an update's last manifest. `cancel` said `committed`, and readers kept the old numbers.

**Cause.** It took all manifests for success, and knew nothing of the final check or of publishing.

**Fix.** It takes the coordinator's step of [2257](2257-one-step-that-publishes.md), with a failed check, since only a node can look at the source. So a complete job is `cancelled`, unless an earlier verdict has passed it. Then it is published.

**Test.** `test_a_cancel_without_nodes_says_what_readers_see` in `tests/faults/test_job_end.py`.
