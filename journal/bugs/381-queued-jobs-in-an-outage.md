# 381: In an outage, queued jobs failed one after another

Subsystem: Slow, silent and unreachable stores

**How it showed** (b05). With eight jobs open on a store that was gone, the last client was told after 457 s.

**Cause.** A job asks its store only when it has its turn, so each found out by itself.

**Fix.** When a store fails a job, the coordinator and up to four other nodes ask the sources and DESTs of the other jobs in that store.
A job fails if none of them has an answer in 20 s, and the job has got no further meanwhile. One job's failure is not enough by itself,
since a bucket or a mount may lack only one folder. The same check runs at the deadline of a job whose work was moved off silent nodes. The
simulation showed why: two jobs took turns at a silent store, and each waited its turn for half of the time.

**Cost.** A queued job fails in an outage that might have ended before its turn. A store that answers
for metadata and never for chunks is still found out by each job in turn.

**Test.** `queued_jobs_all_fail_within_three_minutes_when_their_store_is_gone`.
