# 3013: A running append made jobs on its store fail at random

Subsystem: Updates and edits

**Found by** independent testing of edits, i11 and i10.

**How it showed.** A request that met the last step of an append was refused as "an update is unfinished", with the advice to run `--update`. After a kill, the command line gave that advice for good.

**Cause.** Opening a source did not tell an edit from an update, nor a running one from a killed one.

**Fix.** It waits while the edit's lock has a heartbeat, for up to 20 s, and reads the metadata again. A killed edit is refused after 6 s, with advice that finishes it, which `gridshift.open` now gives too. The command line does not finish it, since a job only reads its source.

**Tests.** `test_a_job_waits_for_an_append_to_its_source` and the next.
