# 953: Slow metadata failed queued jobs in an outage

Subsystem: Slow, silent and unreachable stores

**How it showed.** Once a store had failed one job, it failed the queued ones too if it took over 20 s to answer for metadata. Their own requests would have waited 30 s.

**Cause.** The [probe](850-slow-chunks-in-an-outage.md) could wait no longer, since the rest of the three minutes went into closing a DEST that was silent too.

**Fix.** The probe waits 31 s, and is sent again for the last 20 s, in case the first was lost. A DEST that it has just found gone is not asked for another half minute: the job is recorded in `unfenced/` at once, and says that DEST could not be reached.
For any other DEST that fails, the probes for a handover and the last look for manifests now run side by side.

**Cost.** Queued jobs whose source alone is gone fail 11 s later, after about 145 s.

**Tests.** `a_job_that_fails_takes_no_queued_job_along_whose_metadata_is_only_slow`; the three minutes in `queued_jobs_all_fail_within_three_minutes_when_their_store_is_gone`.
