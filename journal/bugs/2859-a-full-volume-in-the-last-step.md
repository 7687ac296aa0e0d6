# 2859: A full volume left an update half installed for good

Subsystem: Committing and verifying Zarr results

**Found by** independent testing of stored results under faults, v04.

**How it showed.** The job failed in its last step. Space was freed, and the idle cluster never finished that step.

**Cause.** The coordinator went on trying only after outages and denials.

**Fix.** It does so after a full volume or quota too.

**Test.** `test_an_update_that_met_a_full_store_is_installed_once_there_is_room`.
