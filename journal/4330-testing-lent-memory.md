# 4330: Testing lent memory, and widening a gang whose bounds have missed

Subsystem: Memory and disk budgets

## A median that took seven passes beside idle nodes

With lent memory ([4240](4240-reserved-memory-holds-the-logs.md)), seed 7222 of the shared sources missed its deadline. The guess was that readers wasted time on blocks which their logs could not hold. The build before it refuted that: it took the same seven passes of about 48 s, and ended at 393 s instead of 409 s, since a third node happened to help with the last.

The fault was older. A gang is chosen to hold a quantile's filtered blocks. When the bounds missed, each of two owners had room for one unfiltered shard, and the other nodes stayed idle.

| Option | |
|---|---|
| End the attempt, and size it again | Drops what the owners hold. Not built. |
| Widen any gang that defers shards | Also where another job has the space for a moment. Not built. |
| **Widen it only after failed feedback** | Chosen. The leader says how many owners would hold all shards, and free nodes join. |

The seed now ends at 151 s. A median whose values fall late is read 5.8 times by two nodes, and under 3.1 times if others join.

## A ninth less can be half

Jobs of several passes left a ninth more memory to small jobs. But owners hold whole shards. A rechunk on two nodes of 64 MiB read 13.1 times, where it had read 8. The ninth is now left only if it costs at most a fifth of a node's shards.

| Planned passes of 32 shards on one node | 64 MiB | 72 MiB | 80 MiB | 96 MiB |
|---|---|---|---|---|
| Before lent memory | 16 | 11 | 8 | 6 |
| With it | 16 | 16 | 11 | 7 |
| Now | 16 | 11 | 8 | 7 |

The price is that a small job may have to wait beside such a job, if it needs more than the memory that is always kept for it.

## What else was tried

- 600 random scenarios of the simulation, with no disks and 2 to 16 MiB to spare, broke no promise. Two thirds of them lose owners.
- 54 jobs ran on one to six real nodes of 64 to 192 MiB, with and without disks. Nodes were killed, stopped and paused. Every cell of each rechunk, mean, median and p90 agreed with NumPy.
- In 53 of them the nodes grew by at most 0.83 of `--memory`. One showed 1.45, but my script also measured the ids of killed processes, which the machine reuses. Without those, three repeats showed 0.52 to 0.55.
- A replay could evict the log that it was sending ([4331](4331-a-burst-spares-the-logs.md)).
- A second pass from the logs reads 1.02 times with 7 MiB to spare, and 1.34 to 1.39 times with 5 to 6.5 MiB. Its test now allows 1.05, where it allowed 1.1.
- With DEST away for 70 s, a p90 reads once. A rechunk of two shards does so up to 33 s, and reads 1.13 times from 50 s on. The test has 70 and 33 s now, where it had 25.
