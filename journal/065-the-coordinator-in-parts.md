# 065: Splitting the coordinator into parts, and a simpler queue

Subsystem: Code structure, packaging and documents

Status: partly superseded by [1440](1440-one-job-ages-at-a-time.md)

## The problem

`impl Coordinator` was spread over eleven files and `impl Scheduler` over six, with most fields public. To know who changed a field,
one had to read all of them. A review also listed four mechanisms whose gain had never been shown, and found structure kept in
strings: a fault was shown to a user if its text began with the id of one of their jobs.

## The parts

Each type now lies in one file or folder, and the tables keep their state private.

| Before | Now |
|---|---|
| `Coordinator` | `ClientApi`, `SubmissionPipeline`, `Planner`, `JobRecovery`, `Finalizer`, `JobDirectory`, `LeaseHolder`, `SchedulerHandle`; `Coordinator` only connects them |
| `Scheduler` | `JobTable`, `FairQueue`, `CacheIndex`, `Dispatcher`, `Supervisor`, `RecoveryWindow`, `FaultLog`; `Scheduler` has the events and the one `reconcile` |
| `Census` | `Membership` and `AttemptTable` |
| thumbnails in three crates | `dashboard/thumbnails/`, on two general interfaces: `PhysicalPlan::result_periods` and `ResultReader` |

The scheduler's actions could have gone through a channel to a task that starts them. That adds a queue, and a delay on an overloaded
coordinator. They are started by a callback under the lock, as before. A fault now has an `Audience`, and a time of its own.

## The queue

It had SRPT, ageing, a penalty for a user's other jobs and for decayed past usage, four sub-shuffles free of that penalty, and a
rule that jobs within 3% are equal. [014](014-fair-shares.md) had shown that all this equals plain SRPT on an ordinary day. It was there
for a user who floods the cluster, which had never been modelled. `bench/queue_model.py --flood SIZE` now adds one who submits 30 jobs at once.

The p95 of the other users' cold requests, in times alone, median of 100 days:

| | ordinary day | mixed sizes | bursts of 3 | flood of equal jobs | of 0.2% smaller ones | of half-size ones |
|---|---|---|---|---|---|---|
| SRPT alone | 3.32 | 2.58 | 3.90 | 15.8 | 19.0 | 8.4 |
| usage penalty, nothing free | 3.65 | 2.66 | 4.39 | 17.6 | 17.6 | 8.8 |
| usage penalty, as built | 3.32 | 2.60 | 3.90 | 22.2 | 23.6 | 9.3 |
| **SRPT; only a user's three oldest jobs age** | 3.32 | 2.58 | 3.90 | **6.0** | **9.7** | 8.7 |

We had expected the penalty at least to help in a flood. It was worse than no rule. All of the flood's jobs aged from their
arrival, four times as fast as the cluster served, and that soon outweighed any penalty. The new rule is Slurm's `MaxJobsAccrue`.
Among equals, the job that began to age first goes first. Three was taken from the old behaviour, and no other number was tried.

Letting only a user's three *shortest* jobs compete was weighed and not built: that user's own long job would starve.
The model has never had the 3% rule, so the last three columns do not show what it gave. Without it, a request with a leap year
waits behind equal ones without, until it ages. **The new order has been run in the model, and not timed on a cluster.**

**First come, first served no longer backfills.** Since [054](054-a-fast-mean.md), a year of a large maximum takes most of a 512 MiB node, where two
used to fit. The next job then got a gang in the space that was left, while the first waited for more. A fault test which expects that job to stay
queued failed. With `--first-come-first-served`, no job now gets a gang while an earlier one waits for space. The fair queue still allows it.

That test (`test_lost_coordinators_count_only_against_the_job_that_ran`) **still failed, later on, when this was written.** A batch of that maximum is now 1,098 chunks, and every
kill falls inside the same one. So after eight kills the crash markers blame healthy input, before the retry budget runs out at thirteen.

## Nodes that share cores: kept

Nodes with more threads than their machine has cores take turns ([020](020-a-thousand-nodes.md)). We took this for a nicety, and removed it (13ae053).
Then 1,000 one-thread nodes of 128 MiB ran the main job on one busy 32-core machine, on a 100 x 200 grid, in a debug build, once each:

| | Without | With (1a9e45c) |
|---|---|---|
| Two years | 3.5 s, 566 MB spilled | 2.7 s, 166 MB |
| 45 years | no result when it was stopped, after about 190 s; the load average reached 1,400, and `status` listed 214 nodes | 35 s, no fault |
| Processor time of all nodes | 1,722 s | 322 s |

The two years had the same bytes both ways, and on three nodes. So the mechanism stays, in `gang/machine_load.rs`. One part of it is gone:
an attempt that had read 95% of its input counted half, whose gain [030](030-wide-gangs.md) had found to be within the noise.

## A store that denies the coordinator: kept

The proposal was to check access at start-up, and let a node that fails abstain from elections. For CLUSTER that is so already: a node
that cannot use it does not start, and a coordinator that loses it loses its lease. But SOURCE and DEST are named by each job, a key can
expire, and a clock can drift. `docs/guarantees.md` promises that a coordinator which a store refuses steps down, and its test has CLUSTER on a
file system and the job on S3, where a check at start-up would see nothing. Stepping down without asking other nodes would let a
user depose one coordinator after another with a closed bucket. So it stays, as `election/store_access.rs`.

## Two leftovers of 045

**A store's error counted as a clean exit.** A new coordinator reads its predecessor's lease to decide whether to charge the running jobs.
On an error it charged nothing, so a job that kills coordinators could escape its budget. Charging would break promise 8, and retrying
without end would let one unreadable file stop every job. It now retries for one peer timeout. If its own lease can be read then and the
old one still cannot, that one counts as damaged, and so as a crash. Otherwise the store is down, and recovery starts again.

**Work under the scheduler's lock.** Cache keys are now computed on a compute thread: one for a queued job, and 16 ahead for a running one.
The job keeps its place for half a second meanwhile, as for a sizing. Computing all keys at planning time would have made a job of 16,000 days wait for
them all. A job's last manifests are counted in a copy of the job, outside the lock. Neither gain was measured. The test with 2,000 queued jobs took 29 s of
processor time, for 28 s before.

## Left as it is

- The lock is still held while the task of a copy from the cache is built, and while one commit is looked up in the plan.
- A job's error is still one string: a line, and then advice. `EndReason::explain` splits it there to say what is committed, and
  `JobPlan::add_chunk_time` searches it for a chunk's key to add that chunk's date. Nodes could add the date themselves if each task carried its times,
  but uneven hours are 70 KB a year, for every member. The other way is a typed error from the store to the coordinator, through four crates.
