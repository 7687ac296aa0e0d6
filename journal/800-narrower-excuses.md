# 800: The checkers excuse a failure only by a fault that struck that job

Subsystem: Tests, simulation and outside checks

**The problem.** The checkers let a failure pass if something in the run could have caused one. They did not ask whether it had struck that job, or when.

## In the simulation

The checker now keeps a history of the faults (`checks/history.rs`). It adds no task and draws no number, so every seed runs as before.

| What was excused | Now only |
|---|---|
| Lost nodes, in every job, if any input was poison | If the job's own input crashed a node after the job began. Likewise a panic. |
| Any "changed", if the input would ever change | If it has changed since DEST was begun. "May have changed" is an outage. |
| Any failure of a store, the network or a disk, after one stranded moment | If no node could work while this job was open, for the cause that its error names first. A store must have been away for 10 s: the shortest outage that failed a job was 17.7 s. A disk counts until its quarantine ends. |
| "Was removed", for a user who ever wipes DEST | If DEST was wiped after the job began. |
| Any number of refusals for "another request" after a wipe | One for each call that repeated the earlier submission. Nine submissions in ten have none. |
| All staging that came after the close | If its writer died or lost the store, and so could not remove it. Staging is also checked when a job is cancelled or fails, unless DEST is away, and not only after the last commit. |
| Failed proofs, in any run with four assignments of shards | After shards have changed their owner three times. First owners and later passes do not count. |
| Any false alarm, in a run that has a fault or a poison input at any time | After the first fault or crash. |

Two of the first 2,800 seeds then failed, for one bug ([802](bugs/802-an-outage-spent-the-crashes.md)).

**Tried in vain:** excusing a failed proof only while a job with unfair values is open. A paused owner fails its proof after its job has ended, and the event names no job. So one unfair input still excuses the failed proofs of a run.

## On real nodes

- **Any failure that overlapped an outage** passed, in ten places. No run records an outage any more, so the excuse is deleted, which changes no verdict in any interleaving. Outages are left to `tests/faults` and the simulation.
- **Any error with "changed" in it** passed for a changed source. Its kind must now be `source_changed` too, and the change must have been recorded before the failure. The record is written before the change is made, by the same clock.
- **Staging is still looked for only after a commit.** After a cancel, a node that is killed between its write and its sweep rightly leaves a file, and the record does not say who wrote what. The simulation knows, and `test_a_job_is_fenced_and_swept_when_its_dest_is_back` has the outage.
- **Most tests keep `--settle-time 0s`,** since they count the reads of files that they have just written. Three of the four runs of the promises, and all local runs, have the default.
