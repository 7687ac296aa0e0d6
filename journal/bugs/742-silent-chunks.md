# 742: Queued jobs on a store that answers for metadata but not for chunks

Subsystem: Slow, silent and unreachable stores

Status: partly superseded by [850](850-slow-chunks-in-an-outage.md)

**How it showed.** If a store answered for metadata and never for chunks, its queued jobs failed one after another, each after two minutes.

**Cause.** The check for an outage ([381](381-queued-jobs-in-an-outage.md)) asked only for metadata.

**Fix.** It also [asks for](../741-which-nodes-a-store-answers.md) the first chunk of each job's next sub-shuffle, which `Source::object_of` names. Jobs that caches serve are left out.
If 16 different chunks are all silent, so are the other jobs of the same sources taken to be.

**Cost.** Once one job has failed on a store, a queued job fails too if no node gets its next chunk in 35 s ([850](850-slow-chunks-in-an-outage.md)).

**Test.** `queued_jobs_all_fail_within_three_minutes_when_only_chunks_get_no_answer`.
