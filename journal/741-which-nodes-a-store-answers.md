# 741: Probing which nodes can reach a store

Subsystem: Slow, silent and unreachable stores

Status: partly superseded by [952](bugs/952-time-lost-on-sick-nodes.md)

**How it showed.** A job failed if three nodes in turn got no answer from its store, though others would have. A job also failed at its start if only the
coordinator could not read chunks, while the store answered its small requests.

**Cause.** The next node was chosen blindly, and had 65 s ([382](bugs/382-sick-nodes.md)). The coordinator's probe was a HEAD of the metadata ([411](411-handing-over.md)).

**Fix.** There is a new probe, which reads the first 16 KiB ([850](bugs/850-slow-chunks-in-an-outage.md)) of one object. When a store has failed a node, up to 32 others are asked for the same object, and
for the job's other locations. If some have an answer in 10 s, the job avoids the rest, and its next silent node has only 20 s. A coordinator whose submission has
failed makes the same probe, and hands over if it alone fails that. An error about a coordinate now names the chunk.

The job's deadline is not started again when a probe passes, since a probe may pass for ever where the real read hangs.

**Cost.** Up to 32 small reads after each such failure. A node that is too busy to answer in 10 s gets none of that job's work for ten minutes. Five nodes that each pass
the probe and fall silent only when they get the work still use up the deadline. The protocol changes.

**Tests.** `a_job_outlives_three_nodes_that_fall_silent_in_turn`; `a_job_finds_the_few_nodes_that_its_source_answers`; `test_coordinator_stores.py`. Expected to fail:
`a_job_outlives_many_nodes_that_fall_silent_only_once_they_have_its_work`. The cluster then sees just what it sees of a store that answers probes and no job's reads,
which must fail the job in three minutes. A shorter wait for each node would only raise the number.
