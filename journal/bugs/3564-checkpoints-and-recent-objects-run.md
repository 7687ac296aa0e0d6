# 3564: Discarded checkpoints and repeated fetches, run

Subsystem: Lost nodes, stragglers and coordinators

**Found by** the list of known bugs, X25 and X27, which [3206](3206-what-stays-open-in-jobs.md) had only read. None of these gives a wrong answer, and all stay open.

**Checkpoints of "other batches".** Twelve restarts of real nodes of 40 MiB to 2 GiB, and 48 simulated ones of up to 40 mixed nodes, discarded none.
A mean does lose its checkpoint if one thread has begun it and eighty go on. The new nodes keep a checkpoint's batches only if those keep at least half as many cores busy as their own would, and that rule ignores how much is done.
Weighing that needs the speed of the store, since more busy cores gain nothing where the store is the limit. Expected to fail: `nodes_with_far_more_cores_go_on_from_a_checkpoint`.

**An owner that saves too early** was found on the way. Forty mixed nodes were stopped at once, and read up to 1.5 times the input in all, though every shard was restored.
A leaving owner waits until the leaving members have delivered their batches. One that has no batch, and whose report is the first to reach the leader, is told that none is left. It saved after 31 ms, and the others after 10 s. So the last batches were read again for its shards.
A delay would narrow that race and not end it, since nodes get their signals at different times, and it would slow every drain. Expected to fail: `owners_without_a_batch_await_the_readers_that_are_stopped_with_them`.

**Recent objects.** A web server without ETags had 1,000 chunks.

| Last modified | GETs | With a restart from a checkpoint | `input_chunks` |
|---|---|---|---|
| A day ago | 1,035 | 1,024 | 1,000 |
| Just now | 5,034 | 5,048 | 1,000 |

So the checkpoint is not the cause: each check of a recent object's version hashes it. The manual promises one read and one more before the commit. Those checks keep changed input out of a result, so none was removed. Expected to fail: `test_recent_chunks_on_a_web_server_are_fetched_twice`.
