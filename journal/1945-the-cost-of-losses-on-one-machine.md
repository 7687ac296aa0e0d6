# 1945: What lost nodes cost on one machine

Subsystem: Lost nodes, stragglers and coordinators

Kind: measurement

Single runs of an optimised build without LTO, with the changes of 1940 to 1944. Nodes were processes on four cores of their own, and on eight for the last row. The rest of the machine had a load of 100 to 190.

| Fault | Target | Measured |
|---|---|---|
| One node of 16 stopped at 73%, where the cores are the limit | 1.15 times the reads | 1.00, by the job's own count |
| One of 30 nodes replaced every second | ends, within 2 times the reads | 1.8 at the store, after 36 s and 36 losses |
| All nodes stopped every 14 s | ends, within 1.3 times the reads | 1.0 at the store, after one restart |
| 2 nodes grow to 8 at a tenth of the job | 1.3 times the ideal | 1.30: 7.8 s, where 2 took 9.6 and 8 took 5.6 |

The last row has no margin. Eight nodes were only 1.7 times as fast as two, so the machine was no fair cluster.

Four of 16 nodes were killed at once during a p90 of two years, with a target of 1.3 times the reads. Reads were counted at the store, and every result had the bytes of the quiet run.

| Killed at | The store is the limit | The cores are the limit |
|---|---|---|
| 11% | 1.04 | 1.05 |
| 50 to 56% | 1.15 | 1.20 |
| 81 to 84% | 1.22 | 1.29 |
| 100% read | 1.30 | 1.26 |
| 82%, with the leader and the coordinator | 1.23 | 1.27 |

The floor is what the lost nodes had read, which is 1.25 at the end if all read alike. So a late loss meets the target with nothing to spare, and four nodes that had read more than their share would miss it.
Only a second copy of each log would lower that floor, and it would double what a quiet job sends.
