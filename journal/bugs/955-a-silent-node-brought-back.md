# 955: A node that could not read the source was put back into a gang

Subsystem: Slow, silent and unreachable stores

**How it showed** (seed 21100488 with a lasting fault). One node of six got no answer from the source. It was taken off a job, was back in its gang a second later, and so on until the job failed.

**Cause.** A second job waited for the same sub-shuffle, and [spread](../083-sharing-the-store.md) its attempt over the nodes that were on offer to that second job. It had never waited for the silent node, and so did not avoid it.

**Fix.** An attempt spreads only to nodes that its own job welcomes. That also keeps an [isolated](740-killed-coordinators.md) job off the coordinator.

**Cost.** None.

**Test.** `a_waiting_job_brings_no_silent_node_back_into_a_gang`.
