# 083: Giving the first job the store's bandwidth

Subsystem: Scheduling and sharing a cluster

Status: partly superseded by [1441](1441-long-jobs-pause-their-reads-on-every-node.md)

## The problem

Priority was enforced inside each node, while the limit was the store that all nodes share ([070](070-one-archive.md)). A cold two-year
request took two to four times as long beside a 30-year job. The target is 1.15 times, with the store at least 95% busy, on files as on S3,
and without being told the store's speed.

The simulation got a store whose link all jobs share, behind the engine's real request window (7f1a511). It showed three leaks:

1. Batches that had passed the gate went on fetching whenever the window had room. They can be a large part of a small job.
2. The gate opened as soon as the short job's batches were *assigned*. For a small job that is at once.
3. Nodes outside the short job's gangs read on. If it waits for two of the long job's own years, that is most nodes.

## What was built (fc3234d)

The gate now tells a store from the cores. Each request, and each round of reads of files, waits while an attempt of higher priority is still
fetching from the same store anywhere in its gang. That closes leaks 1 and 2. For the third, two designs were built.

| Design | |
|---|---|
| **Spreading:** every node that reads for no earlier job joins a gang of the first job | A node that is taken from the long job works for the short one, so little is wasted, whatever the store is like. The coordinator hands out nothing new, so nothing can be stale. |
| Holding (048f7b8): with its heartbeats the coordinator tells all later attempts on that store to stop | It needs no wider gangs. But it cannot tell a store that is full from one that is far away. |
| Shares in bytes a second, or a window for the whole cluster, from the measured rate | Not built. Finding out that a store is full takes probing as in BBR, and reports come in bursts of whole batches, seconds apart. |

Both act only on an attempt that is *store-bound*: most of its members spend over half of their time waiting for the store. So a cluster whose
cores are the limit is scheduled as before.

## Measured

In simulated time, `cargo run -p gridshift-sim --example waits -- pair`: the wait over the time alone, as the range of three seeds. In *within*, the request asks for
two years that the long job has begun. The first row is for a grid of 24 x 24, and the others for 18 x 18.

| 16 nodes | By year | As a whole | Within | Store busy |
|---|---|---|---|---|
| before | 2.06 to 2.88 | 2.50 to 2.81 | 2.65 to 3.86 | 1.00 |
| the gate alone | 1.19 to 1.77 | 1.01 to 1.02 | 1.98 to 3.31 | 0.98 to 1.00 |
| with holding | 1.00 to 1.03 | 1.02 | 0.97 to 1.00 | 0.95 to 0.97 |
| **with spreading** | 1.01 to 1.05 | 1.02 to 1.06 | 1.03 | 0.97 to 1.00 |

On 100 nodes, with years of only 5 MB, the two differ:

| | Spreading | Holding |
|---|---|---|
| The store is the limit: the wait | **3.6 to 4.9** | 1.0 to 1.2 |
| The store is 60 ms away and never full: the wait | 0.9 to 1.0 | 0.9 to 1.0 |
| The same: what all jobs read meanwhile, of the store's bandwidth | 0.27 to 0.39 | **0.19 to 0.30** |

So holding is better for a job that is too small to spread, and idles a store that is only far away. We chose spreading, since its loss is bounded:
a job is too small only below 4 MiB of input for each node, which a store of 100 GB/s serves to 600 nodes in 25 ms, or if it has fewer chunks than there are nodes.
That run also showed that readers must not be limited to 300, as owners are, or one year would get half of 600 nodes. That limit is gone.

**Real nodes,** `bench/sharing/two_jobs.py` on 16 one-core VMs, with a store that serves two years in 6 s. Three runs each, and every answer NumPy's.
The new build is a debug build, and all its runs came before those of the old one.

| | Alone, s | By year | As a whole | Within |
|---|---|---|---|---|
| 238e92f | 6.53 | 1.17, 1.18, 1.18 | 1.16, 1.17, 1.17 | 3.55, 3.65, 3.74 |
| fc3234d | 6.56 | 1.12, 1.13, 1.14 | 1.15, 1.15, **1.16** | **1.20, 1.23, 1.33** |

The store was never idle. In the first two cases the old build did far better on this archive than in the simulation, so the gain there is small.
We do not know why. **The target is met by year, only just as a whole, and missed within.** We think that the rest is the store's own queue, and have not shown it: the
smallest windows of 16 nodes hold 96 requests, which this store needs 0.8 s to serve, and the long job's cannot be taken back. At full size they are 0.3 s of 178.
On one busy machine with a shared limit on reads of files, single runs gave 1.1 to 1.2.

**600 nodes,** in a fluid model around the real scheduler (`six_hundred_nodes.rs`), where the long job's gangs have 60 nodes: 1.00 in all three cases, with the store always busy.
With at most 300 readers it was 1.03 to 1.04. A single year takes 1.00 to 1.01.
The model has no messages, so it does not show what a gang of 600 readers costs its leader.

**A lone request** where the cores are the limit, on a quiet machine with 16 nodes and zstd files: 3.35 s before (3.17 to 3.42) and 3.40 s after (3.29 to 3.65), as
medians of four alternating rounds of three. That is 1.5% more, within the spread. Behind the simulated store it took 6.37 s both times.

## Wrong guesses

- *The last reads need only a deadline of a third of the reading time, like the finish.* A small job's batches are all assigned at once, so that deadline was nothing, and it waited
  five times as long. The store is now kept for as long as some member has begun a read within half a peer timeout. So a read that hangs keeps nobody out.
- *A request has begun when it passes the gate.* It may then stand in the window for seconds. Only real nodes showed that.
- *Attempts of one job need not wait for each other's last reads.* A year that another job waits for must count as that job's. A priority now carries its place in the queue.
- *Each member can tell whether its store is the limit.* One without a batch cannot, so the leader passes on the majority's verdict.
