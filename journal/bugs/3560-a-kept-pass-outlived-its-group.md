# 3560: A kept pass outlived its holder's membership of a group

Subsystem: Security, permissions and credentials

**Found by** the known issues ([3152](3152-a-job-read-what-was-shared-with-others.md)).

**How it showed.** In a common folder, a client of Bo's own making showed the pass that he had read as a member of a team. His jobs read the result after he had left the team, with all its later updates.

**Cause.** Only `share` drew a new pass, and nothing tells the nodes that a group has changed.

| Option | |
|---|---|
| Ask the name service for the account's groups | The client can name any account. |
| A new pass after each use | A pass that was never used would stay valid. |
| A new pass for each refusal | Two readers would void each other's. |
| **A pass expires** | The kernel is asked again, with the account's groups of today. |

**Fix.** The pass of a result that a group may read is valid for requests that arrive within five minutes of its drawing. A later one makes the nodes draw a new pass, also for the results beside it, so that a glob is planned only once more.
The client already reads the pass after a refusal, and submits again. The pass has a file of its own, so that drawing one cannot undo the record of a repeater.
So a job that reads such results can cost one small write in each of them every five minutes, and is refused if their disk is full. The protocol has a new version.

Five minutes give away nothing that the kernel does not: a process keeps its groups for as long as it lives.

**Left open.** A result that the nodes may not write, such as one that its user made without the cluster, cannot get a new pass. To refuse it would shut out the group's members too.

**Test.** `test_a_pass_that_a_groups_former_member_has_kept_expires`. Expected to fail: `test_the_pass_of_a_result_that_the_nodes_cannot_write_expires`.
