# 3562: The healthy job of a test kept nothing, and survived by chance

Subsystem: Tests, simulation and outside checks

**Found by** the simulation: with other seeds than its own, `a_healthy_job_outlives_thirty_coordinators` failed on three nodes ([3204](3204-tests-that-hid-faults.md)).

| Nodes | Kills last | Seeds that fail, of 40 | At |
|---|---|---|---|
| 2 | nearly 4 minutes | 7 | 141 to 215 s; four after 183 s |
| 3 | about 126 s | 2 | 122 and 123 s |
| 5, and 16 | | 0 | |

**Cause.** That job is not healthy. A node lives for about 13 s, and a batch takes 115 s of the store. In a traced failure nothing was saved in two minutes.
Promise 11 says that such a job fails. It survived with most seeds only because the noise of its unfinished reads passes for a gain, which is a known issue. So the test demanded that bug, and could not hold beside the time limit of the test on two nodes.

**The tests now.**

- With the same kills and batches of two chunks, the job does keep its work. It must survive with each of twelve seeds, and did with 200 of 200.
- The old case runs twelve seeds. Most must survive, and each failure must be true and come between 113 and 183 s.
- The time limit on two nodes is restored. The system misses it with one seed in ten, so `a_job_on_two_nodes_that_gets_nowhere_fails_within_three_minutes` is expected to fail. It tries up to 150 seeds, so that no change of timing lets it pass.

**Left open.** A job that keeps nothing could begin again with shorter batches. But an attempt and its checkpoints are tied to their batches, and the coordinator would have to tell this job from one that a new attempt would set back. The known issue on means now names all jobs.
