# 959: A silent store was charged to both the retries and the deadline

Subsystem: Slow, silent and unreachable stores

Status: superseded by [1360](../1360-one-deadline-without-net-progress.md)

**How it showed** (seed 7063 with precomputing). DEST was gone for 50 s, and came back. A job then failed, though three of four nodes could have run it.

**Cause.** The outage had spent three of the sub-shuffle's four retries. The next leader got no answer from the store, and gave up after 30 s.
That was charged as the fourth, and also to the job's deadline for silence ([380](../380-one-deadline-for-silence.md)), which had 80 s left.

**Fix.** A leader that gives up after silence is charged to the deadline alone.

**Cost.** A store that first refuses and then falls silent fails a job later: after the refused tries and 110 s of silence.

**Test.** `a_silent_leader_fails_no_job_that_has_outlived_an_outage`.
