# 2801: A gang that kept losing nodes saved nothing

Subsystem: Lost nodes, stragglers and coordinators

**Found by** independent testing of 0.7.0, g37, and the list of known bugs, H6 and T6.

**How it showed.** A job of 150 s on two nodes, which were killed in turn every 15 s, failed for "no net progress" in some runs.

**Cause.** The verdict was true. No shard outlived two kills, and the first periodic checkpoint came after ten minutes. That interval suits nodes that seldom fail.

**Fix.** From its third loss of members or of a leader on, a gang saves every 8 s, until it has lost none for two minutes. Losses within 4 s count once. Saving may then take half of the time, and DEST gets more writes. Work that is too large for that, and a job that loses all its nodes at once each time, still make no progress, and fail as promised.

**Not chosen.** A more patient deadline would have kept such a job running for ever.

**Tests.** `a_job_ends_although_its_two_nodes_keep_being_killed_in_turn`. The simulation now excuses "no net progress" only if the job's user saw no new high of its progress for 100 s, or if eight attempts have begun since its start. Those of other jobs and sub-shuffles count too, so that excuse is still too wide.

These checkpoints hid the planted bug `repairs-not-logged-for-all-shards` from `a_job_ends_under_lasting_churn`. That test now also starts its losses later, under the same limits, and catches it again.
