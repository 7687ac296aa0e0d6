# 102: Readers replay what they sent to a lost owner

Subsystem: Lost nodes, stragglers and coordinators

Status: superseded by [1301](1301-the-readers-log.md)

## The problem

An owner holds a slice of every input that has been read. A compressed chunk of the whole globe cannot be read in part, so one lost node of 16 cost
a second read of all that had arrived: 1.5 times the time and the bytes, if it was lost halfway. [Journal 017](017-recovery.md) had measured 1.09 for replay, and gave
that up because it took the archive to be uncompressed. Real archives are compressed, and the main number includes a lost node.

## The designs

| | Commit | |
|---|---|---|
| **Read again** | `52a8177` | Nothing is kept. |
| **A log on scratch** | `3800a17` | A reader appends its blocks to a file, and sends them again to their new owners. |
| **A log in spare memory** | `ed889a6`, removed in `5abaee0` | The same in borrowed memory, which is given back under pressure. It needs no disk. |
| A replica at a second node | not built | It doubles what is sent, in every run. |
| Parity | see 017 | It was slower than replay in every run there, and forbids compaction. |

`cargo run -p gridshift-sim --example lost_owner`: one year on 16 nodes, behind one store that takes 20.3 s. Each cell is the time as a multiple
of that, and the median of 5 seeds. The bytes read are within 0.02 of it. Without a fault all designs take the same time.

| Read again, **log on scratch** | Killed halfway | Killed at 85% | Leader killed | Machine vanishes | Two killed |
|---|---|---|---|---|---|
| p90 | 1.50, **1.03** | 1.85, **1.06** | 1.51, **1.03** | 1.66, **1.03** | 1.95, **1.09** |
| median | 1.51, **1.03** | 1.85, **1.05** | 1.51, **1.03** | 1.67, **1.03** | 1.95, **1.09** |
| mean, in long batches | 1.96, **1.03** | 1.98, **1.06** | 1.95, **1.03** | 1.96, **1.03** | 2.28, **1.11** |
| p90 and mean | 1.96, **1.03** | 1.97, **1.06** | 1.96, **1.04** | 1.96, **1.03** | 2.21, **1.10** |
| rechunk, which sends every value | 1.51, **1.03** | 1.85, **1.06** | 1.51, **1.03** | 1.66, **1.03** | 1.95, **1.09** |

The worst seed with one loss took 1.08, and with two 1.15. What is left is the lost node's own reads, whose log is lost with it.

One node killed halfway, with less memory (3 seeds). Each node's share of the input is 1.9 MB.

| Spare memory of a node | Median: on scratch | in memory | Rechunk: on scratch | in memory |
|---|---|---|---|---|
| 1 GB | 1.03 | 1.03 | 1.04 | 1.04 |
| 2 MB | 1.03 | 1.29 | 1.03 | 1.44 |
| 1 MB | 1.03 | 1.43 | 1.03 | 1.46 |

**We chose scratch.** At full size a node reads many times its memory, and owners want what is spare for their own blocks. The page cache makes a small log as cheap as memory anyway.

## On real nodes

`bench/scale/recovery.py`: 16 nodes of one thread, 2.52 GB of zstd at 16.25 MB/s a node, and scratch on a tmpfs, which flatters the log. One release build, with
the log switched off and on alternately, on a machine with a load of 70 to 100. Every answer of the p90 equalled NumPy's.

| p90 | Time, s | Read, GB | Scratch, GB | CPU, s |
|---|---|---|---|---|
| Read again, no fault | 10.26, 9.99, 10.10 | 2.52 | 0 | 16.8, 12.1, 12.5 |
| Log, no fault | 9.96, 10.19, 10.10 | 2.52 | 0.65 to 0.68 | 12.4, 13.7, 12.6 |
| Read again, one killed | 14.73, 15.15, 14.62 (**1.46**) | 3.55 (1.41) | 0 | 15.1, 15.6, 15.5 |
| Log, one killed | 10.60, 10.76, 10.78 (**1.07**) | 2.60 (1.03) | 0.64 to 0.66 | 13.7, 12.8, 13.6 |

The other jobs, in seconds. Their results were only compared between the runs: all of a median, and a rechunk's last hour.

| | Read again | Log | Its scratch, GB |
|---|---|---|---|
| Median, no fault | 10.06, 10.08, 10.16 | 10.11, 10.23, 10.32 | 0.87 |
| Median, one killed | 14.84, 14.87, 14.89 | 10.98, 10.86, 11.41 | 0.83 |
| Rechunk, no fault | 10.58, 10.73, 10.84 | 10.69, 10.71, 11.20 | 1.81 |
| Rechunk, one killed | 17.15, 16.80, 17.63 | 11.56, 12.11, 11.64 | 1.76 |
| p90, store not throttled | 1.67, 1.29, 1.44 | 1.34, 1.24, 1.67 | 0 |
| Rechunk, store not throttled | 3.66, 3.36, 3.48 | 3.43, 3.45, 2.99 | 0 |

The median was about 1% slower with the log in each of its three pairs. No real disk, and no separate machines, were measured.

## What keeps it small

- **The leader keeps no record of who has what.** In 017 it gave each batch to the reader that had kept it. Now a reader sees from the routing table which of its blocks have a
  new owner, and reports their batches as being read. The leader holds them back as it does any batch that is in flight at a loss, and the next inventory shows what is still
  missing. So a new leader, a slow or lost reader, a damaged log and a long batch that ends after the loss need no code of their own.
- **Blocks are kept as they are written,** by the same thread. The index has one entry for each batch and owner, and nothing for a tile or a piece.
- **Versions need nothing.** A block carries the hashes of the versions that went into it, and the seal checks them as before.
- **A reader keeps only while that is free:** while at least a quarter of the attempt's time on its node has been a wait for the store, and while writing has taken less than a tenth of that wait.
  It keeps nothing if a lost tile's part of the input can be read alone.
- **The log borrows scratch.** It leaves an eighth of the budget free, counts as free space in reports, and is deleted when an owner reserves that space or the volume fills. It ends with the attempt.

## Wrong guesses

- *That the newest bounds would do for the new owner,* as 017 says. They are now rounded, and [that would be unsound](103-inherited-bounds.md).
- *That a cost of 1.2 in some early simulated runs was a fault of the replay.* The input made only 29 batches, and the lost node had read six of them.
- Our first random scenarios timed the store for their first request. In two seeds a later one could then not be read within the limit, with or without a log. They now time it for the longest.

## What it does not do

- Where the cores or the links are the limit, nothing is kept, and a loss still costs a second read.
- Owners reserve scratch for the worst case, about ten times what a p90 uses. Where that takes the whole budget, there is no room for a log.
- A replay reads the entries of the lost owner only, but a log is deleted as a whole.
