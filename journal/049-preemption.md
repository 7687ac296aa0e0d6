# 049: Preemption: long jobs give way to short ones

Subsystem: Scheduling and sharing a cluster

## The problem

Behind a 45-year mean, another user's 0.1 s job had read nothing after a minute, and its status gave no reason. A folded reduction
is cut into at most four batches for each turn, so that few accumulators are sent. A batch was one blocking call, which held its turn
at the cores and its memory to its end. A cancelled mean went on in the same way.

Reading the code for others of the kind found five:

| What held a short job up | Now |
|---|---|
| Any blocking work kept its turn: a large tile's finish, a read that hangs. | A job that goes first takes the turn over after 0.1 s, and runs beside it (`budget/turns.rs`). |
| A job that had read all its input counted as having nothing left, so it went first while it finished its tiles. | Reading counts as three quarters of a sub-shuffle. |
| A sub-shuffle of several passes was booked with all of its room, so nothing was admitted beside it. Its shards also took all free memory. | It is booked with what it can take. Shards, batches and finishes leave a sixteenth of memory, up to 128 MiB. |
| Memory went to whichever waiter fitted first, so a copy's many small requests could pass a large one. | Requests wait for those of jobs that go first (`budget/memory_queue.rs`). |
| A long repeat took all four copies of every node. | A job that goes first may start one more. |

## The choice

A folded batch is now read in rounds of at most 8 MiB in a narrow gang, or one input chunk. Between
rounds it pauses for any job that goes first, and keeps its accumulators (`reader/preemption.rs`). So a mean sends what it did.

Paused batches keep their memory, and with many threads they have borrowed all of it. If a job that goes first has lacked memory for
a quarter of a second, they give it back one at a time, those that have read least first, and start again later. The batch in the
attempt's own reservation never does, so the mean always advances. **That is lost work**, up to a batch for each thread.

Only this design was built. Three others were rejected by reasoning, and not measured:

- Shorter batches send accumulators more often, in proportion.
- Keeping a third of memory free for short jobs slows every mean that is short of memory, also on an idle cluster.
- Spilling paused accumulators loses no work, but needs a scratch reservation and a way to restore a `Fold`. It is the next step if restarts prove common.

## Measured

`bench/yielding.py`: the whole time of a tiny job, which takes 0.05 to 0.11 s alone, behind a long one on two nodes. Least and most of five in a row,
or the first if it had not ended after 20 s. Other work kept the 32-core machine at a load of 60 to 170, so small differences mean nothing.

| The long job | 60cf308 | With this entry |
|---|---|---|
| a 45-year mean | over 20 s | 0.10 to 0.20 s |
| the same, with eight threads in 256 MiB | 2.07 to 2.75 s | 0.11 to 0.15 s |
| yearly 90th percentiles | 0.10 to 0.38 s | 0.11 to 0.38 s |
| a yearly rechunk | 0.12 to 0.92 s | 0.12 to 0.68 s |
| a rechunk of many passes, with no scratch | over 20 s | 0.14 to 0.23 s |
| finishing tiles of 71 MB with `zstd:19` | over 20 s | 0.08 to 0.20 s |
| a repeat, copied from the cache | 0.09 to 0.11 s (four) | 0.06 to 0.09 s |

A two-year mean alone, each build side by side with 60cf308. Medians; all sent 80.8 MB.

| | wall, s | 60cf308 | CPU, s | 60cf308 |
|---|---|---|---|---|
| a blocking call for each round (not committed), eight runs | 8.3 | 6.1 | 20.3 | 19.3 |
| **the thread asks between rounds**, five runs | 5.8 | 6.2 | 18.0 | 19.3 |

## What went wrong

- We expected a change of thread for every 8 MiB to cost nothing. On a busy machine the niced threads wait to be woken, and the mean was a third slower.
- The first tests of a mean used grids whose accumulators (some 250 bytes a cell) did not fit a third of the node, so nothing was folded.
- At first only shards and finishes left memory free. The test of several passes then waited 45 s in one run of two, which is when the kernel
  breaks the lease that holds a chunk. We took it that the held batch had borrowed the rest, and made batches leave it too.

## Not solved

A short job that needs more than is left beside a sub-shuffle of several passes waits for that sub-shuffle, and says so. So does one whose
reservation does not fit beside a long job's own. A short job is sized for the whole node, and not for what is free.
