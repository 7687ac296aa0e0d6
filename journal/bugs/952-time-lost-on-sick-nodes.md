# 952: A job failed when five nodes in turn lost its store

Subsystem: Slow, silent and unreachable stores

**How it showed.** A job failed if five nodes in turn fell silent just as they got its work.

**Cause.** Their silences added up to the job's 110 s. [741](../741-which-nodes-a-store-answers.md) held that this cannot be told from a store that answers probes and no job's reads.
It can: such a store also answers the probe of the node that waited. That node was never asked.

**Fix.** It is asked with the others. If it fails the probe that some of them pass, the time that was lost on it does not count. That happens once for each node until the job gets further, so the job still ends.
The check for an outage now prefers nodes that no job avoids, since all five that it asked could be the sick ones.

**Cost.** Each such node delays the job by 20 to 65 s. If they all fall silent one by one, the three minutes count from the last.

**Tests.** `a_job_outlives_many_nodes_that_fall_silent_only_once_they_have_its_work`, `time_is_given_back_only_for_a_node_that_fails_its_probe_and_only_once`.
