# 1362: Nodes do not yet report which stores they can reach

Subsystem: Slow, silent and unreachable stores

Status: superseded by [1800](1800-nodes-report-silent-stores.md)

The third of the proposed rules for failures was not built. Each job still finds out for itself which nodes its store does not answer, with three patiences and one refund
(`job/silence.rs`, `outage.rs`). Since [1361](1361-decoding-in-a-child-process.md), the seed of [755](bugs/755-silent-nodes-found-by-each-job.md) first ended after 204 s, where it took 363, and for a while met the promised 180 by luck. It now takes 198 s, and is an expected failure again.
`a_second_job_does_not_wait_for_a_node_that_the_first_found_silent` forces the fault, and is expected to fail.

Whoever builds it must settle two things.

- A node cannot tell by itself whether it or one object is at fault. One chunk on tape, or one user's file that hangs, would take node after node away from everybody's jobs.
  So a node may count as cut off only if another has just read the same object.
- Without the refund, twelve nodes that fall silent in turn waste more than [the deadline](1360-one-deadline-without-net-progress.md), and fail a job that the thirteenth could do.
  Nodes must therefore probe the stores of open jobs before they get work.

**The seed of 757 has nothing to do with restarts.** It fails in the same way without any fault: the job is accepted, and its last stage then fits no node. Why the two sizings differ is not known.
