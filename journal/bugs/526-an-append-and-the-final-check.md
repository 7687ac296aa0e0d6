# 526: An append failed a job at its final check

Subsystem: Sources that change, resuming and upgrades

Status: superseded by [720](../720-appends-to-a-partly-filled-chunk.md)

**How it showed.** One variable had committed, and an append then rewrote its last, partly filled chunk. The job failed at its end. Before [the final check](343-the-final-check.md), that happened only if the chunk's sub-shuffle was running.

**Cause.** The chunk has a new version, and a manifest holds nothing of its values.

**Fixed in [720](../720-appends-to-a-partly-filled-chunk.md).** Excusing the last chunk of an array that has grown would also excuse a correction in it, which is a wrong answer. A fix needs a hash of the values that were read from such a chunk.

**Test.** `test_an_append_after_a_variable_has_committed`.
