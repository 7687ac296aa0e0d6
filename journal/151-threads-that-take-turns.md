# 151: The thread pool left cores idle

Subsystem: The shuffle, and its speed

## The problem

On VMs of eight cores, the cores were never more than 80% busy, even late in a year, when little is sent. A look at the run queues showed up to nine
runnable threads on one core while others had none.

Tokio's blocking pool wakes the thread that has waited longest. So about 60 threads took turns, and none was busy for more than 9% of the time. These VMs' kernel
packs light threads on few cores. A reader also changed threads for every owner's frame, which is 126 times a batch in a wide gang.

## What we tried

A p90 of two years on 8 VMs of eight cores, with the switches of 669afd52. Each line is the second of two runs, and there were two sets of VMs. The second had a slower network.

| | First set, s | Second set, s | Computing, s of each core |
|---|---|---|---|
| As it was | 21.2 | 25.0 | 14.0; 14.5 |
| **The thread that became idle last goes first** | | 24.2 | 13.4 |
| **The next year is admitted** if scratch and memory together have room | 20.4 | | 14.2 |
| **And 15 more batches are asked for** | 19.3 | | 14.2 |
| **All three, and one change of thread for many frames** | | 23.5 | 13.6 |
| The next year also reads beside the last two thirds of the one before | 20.6; 19.5 with more batches | 22.9, with the pacing of [150](150-waiting-for-bounds.md) | 13.4; 13.9 |
| 60cf308 | 23.4 | | |

On one-core VMs the new pool and the fewer changes of thread took 13.1 and 14.1 s for 14.0 and 14.8 (64 VMs), and 84 s for 89 (12 VMs that spill).
All these gains are a few percent, and as large as the differences between runs. They agree in sign.

## The choice

The rows in bold. Tokio cannot be told to reuse the last thread, and Rayon has a fixed number of threads, while our work may block on a disk. So the pool is 60 lines of our own.

**Wrong guess:** that two years at once would fill both the wire and the cores ([112](112-eight-cores.md)). It gained nothing, so years still read in order.
Whatever we changed, a node received about 200 MB/s on the first set, and 170 on the second. Its round trips to all peers took 16 to 20 ms, so the queue was in its own tunnel.
