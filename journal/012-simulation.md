# 012: Deterministic simulation of whole clusters

Subsystem: Tests, simulation and outside checks

## The problem

The engine promises the same bytes whatever fails. Its worst bugs need two or three faults at exact
moments: a leader paused between its seal and its manifest, while the job is cancelled. Real processes
hit such a moment by luck, take seconds for each timeout, and cannot be asked to do it again.

## The choice

`crates/sim` runs the real `Node` and `Client` on a simulated `Host`. A seed draws a cluster (1 to 8
nodes, budgets from the least that the engine accepts), up to three users, their data, and up to nine
faults. A fault waits for a phase, such as the third staging write, and then strikes a role.

- **Our own executor, on Tokio's paused clock.** We first meant to gate tasks on Tokio's scheduler. But
  a `watch` wakes its receivers in an order that only an unstable option can seed, and the scheduler
  would try just one order of tasks. The executor is a hundred lines, and picks the next task by the
  seed. Turmoil was not tried: the `Host` seam lies above the sockets that it replaces.
- **The engine needed no change to be deterministic.** Only a job's age comes from the calendar clock.
  It decides nothing, and is left out of the trace.
- **Cut-offs miss once in 10^10 cells on any fixed data**, so one source decides an hour's values when it
  is first read, and the oracle runs afterwards.
- **Bugs are kept as scenarios, not as seeds** (`tests/recovery.rs`). Any change in the engine's timing
  gives a seed another meaning, and it would go on passing for no reason.
- **A job may fail only with an excuse:** a changed or deadly input, a wiped DEST, a store that is gone, or
  a moment at which every running node was cut off or had had a bad disk. At first one node without the
  store was excuse enough. That would have hidden bugs like the fourth below.

The 1,000 seeds of `make test` took 23 s on 32 busy cores (71c50ce).

## What it found

| | Bug | Fix | Kept as |
|---|---|---|---|
| 1 | **A wrong percentile was committed.** Frames had a checksum, but the cut-offs in their acknowledgements had none. One flipped bit raised a cut-off, and every count still added up. Only TLS stood in the way. | 8de7caa | `cut_offs_damaged_on_their_way_to_a_reader` |
| 2 | A process that had been stopped for 30 s blamed the store, failed the job, and left its fence unfinished. | 99f55a8 | `every_node_paused_while_a_job_closes` |
| 3 | After a coordinator died while fencing a job, its successor ran into that fence and gave it as the reason. A cancel became a failure. | 102b218 | `coordinator_killed_while_it_fences_a_failed_job` |
| 4 | A node that could call but not be called was always the least busy. It was given the same sub-shuffle four times, and the job failed beside healthy nodes. | d2cc325 | `a_node_that_cannot_work_is_not_given_the_same_sub_shuffle_again` |
| 5 | A new submission joined a job that had already lost its claim, and failed with it. | 97d1ed0 | `a_doomed_job_is_not_joined` |
| 6 | One failed write in the cluster folder brought back bug 3, and an ending could be told before it was recorded. | 96635dd | no scenario of its own |
| 7 | A node that was heard but heard nothing was never replaced, and its job waited for as long as that lasted. Such a coordinator was not replaced either. | 928e34a | `nobody_waits_for_a_lost_or_deaf_owner_or_leader` |

The first 200 seeds found 1 to 3. No seed found 7, since every fault ends and the job then finishes:
it took a test of how long the job waits.

Two alarms were the simulation's own. It failed each key of a batch delete by itself, so that a large
batch never succeeded; S3 takes one request. And it took a stale coordinator's repeated fence for a new
sweep.

## Long sweeps

None found a wrong byte, a false success or a commit after the end.

| Code | Seeds | Broke a promise |
|---|---|---|
| d5d0009 | 6,500, from 100,000 | 3 |
| d368e0a, before it was rebased | 17,750, from 200,000 | 4 |
| dfbb216, half of them before it was rebased | 8,000, from 300,000 | 1 |

In two of the first three, a deadly input took 400 s to fail its job: each coordinator died before it had
lost enough leaders to give up, and its count died with it. The count is now in the job's record (d368e0a;
`an_input_that_kills_leaders_and_coordinators_by_turns_fails_the_job`). In the third (103296), a busy owner
was taken for a slow one without any fault, and so it was later in 1745 and 2178: see [033](033-slow-owners.md).

The other four (208372, 213064, 213190, 216233) each have a deadly input, one to three of the
slowest nodes, and jobs that were still moving when the simulation's patience ran out. A job bears twelve
losses, and where it takes half a minute to read up to the deadly chunk, that is longer than the three
minutes that are promised. See [034](034-deadly-inputs.md). All seven are kept, as seeds and as scenarios.

The last (304856) was the simulation's own. Every disk fails while every node is paused, and a job is then refused, truly,
for want of scratch. The checker looked for such an excuse only when a fault began. It now looks when one ends too, once all
its victims are mended: the same failure was always excused without the pause.

## Can it fail?

`make mutants` takes one safeguard out of a copy of the engine, and runs the 1,000 seeds of `make test`.

| Taken out | Caught by |
|---|---|
| Dropping duplicate parcels | `NoFalseAlarm` in 23 seeds, `NoPanic` in 22 |
| The seal | `SameBytes` in 4 seeds, `ExactlyOnce` in 2 |
| The manifest before the publish | `ManifestFirst` in all 1,000 |
| The abort record before a sweep | `StagingKept` in 106 |

The first never reached a wrong byte. The kernel's own overlap check refuses the tile, or an assertion
stops the node, and what is caught is that such a second line of defence was needed. The seal is itself a
second line: without it, it takes an input that changes under a running job to commit a wrong answer.

## Fuzzing

Frames, acknowledgements, spill with its parcels, manifests, control messages, requests and options
each have a bolero target, which must not panic nor hold more than a constant and 128 bytes for each byte
of input. Each also damages a sound sample, and those behind a checksum get a right one. Three minutes
of libFuzzer on each found nothing: from 72,532 runs for requests, which are planned too, to 2.8 million
for frames, on a busy machine.

## What it does not show

- Memory is checked only as reservations that return to zero. Resident bytes are for the tests of real
  processes. Scratch is checked at every write.
- Blocking work runs in one piece, so races between threads inside an owner are not explored.
- There is one clock, a store that behaves as S3 does, no power loss, and no sharded result.
- An owner that wakes after its job has closed can still write staging. It stays until the next job
  in that DEST, and the checker allows just that.
- While DEST cannot be reached a job cannot be fenced, yet it must fail in bounded time. A leader that
  was paused throughout could then still commit a correct result. No seed has done so.
