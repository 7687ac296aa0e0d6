# 2303: The call after a killed one succeeded and wrote nothing

Subsystem: Updates and edits

**Found by** independent testing of stored results, c01, and the recorded check of the whole cluster, a03.

**How it showed.** A daily script appends `latest.zarr`. Monday's call was killed after its commit. Tuesday's finished it, and returned without its own steps. A repeated region skipped a correction in the same way.

**The cause.** A call took the interrupted edit for its own if the source's name and the plan were the same.

**The fix.** A region is always written again, which does no harm. An append runs its job, and is the interrupted one only if the files of its result have the same digests. That costs one more read of each append's result.

An edit that reads its own store has changed its input, so its values cannot identify it. If it reads nothing else, the same request counts as the repetition. If it also reads other sources, the call says that the interrupted one is finished, and leaves the choice to the user.
That rested on a clock at first; [2330](2330-each-edit-is-reported-by-one-call.md) replaces it.

**The test.** `test_the_append_after_a_killed_one_writes_its_own_steps` and the four after it in `tests/faults/test_interrupted_edits.py`.
