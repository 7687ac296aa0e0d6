# 2123: Copies and inventory rounds held up the owner that six jobs waited for

Subsystem: Caches and reuse

**The problem.** At 808b3e17, the last of six jobs that share precomputed statistics waited 2.35 times as long as one alone, and the limit is 2.1. Which commit had moved it across was not traced.

All six wait for the one owner that has two shards. Two things took its only core at the end. Copies of the other month were placed on it, while three nodes had no shuffle.
And once all was read, an inventory round came at every report, each with two blocking tasks.

The worst of the test's 16 runs, in simulated seconds. One job alone takes 14.3 to 14.5, so the limit is about 30.3.

| Option | Worst wait |
|---|---|
| Before | 33.7 |
| With first batches ([2122](2122-first-batches-and-one-early-miss.md)) | 34.1 |
| **And a shuffle counts as four copies when copies are placed** | 31.8 |
| That, and copies avoid the coordinator | 31.4 |
| That, and rounds are rarer while deliveries go on | 31.5 |
| That, and the coordinator is the last of equal nodes in a gang | 29.5 |
| **That, and a round without new shards is one blocking task** | 30.1 |

Putting the coordinator last gains most, but changes the placement of every job, and was not tried on real nodes. It is the next thing to try.

**The margin is 1%.** With two more seeds the worst is 31.1 s, so a change of timing can fail this test again.
The simulation charges 200 ms for any blocking task here, so real nodes gain far less from the second change.
