# 1441: Long jobs pause their reads on every node, and the request window keeps the store's queue short

Subsystem: Scheduling and sharing a cluster

Supersedes the choice against holding in [083](083-sharing-the-store.md), the preemption for spreading in [764](bugs/764-the-store-on-small-nodes.md), and the baseline's expiry in [085](085-what-priority-needs.md).

**Problem.** Two years of 23 MB each took 1.3 to 6 times as long beside a 30-year job. The job's own `time_s` showed three causes. Planning was not one.

1. The long job read on wherever the short one had no attempt. A year this small gets 7 of 16 nodes, and gives them back as soon as it is read.
2. The short job first waited for all requests that had been sent. Nodes that start together take each other's queue for the store's distance, and their windows grew until replies took over half a second.
3. A copy's checks of access went through that queue 16 at a time, for 11 to 17 s ([1443](1443-cheap-checks-of-access.md)).

`bench.sharing.two_jobs --read-s 3`, 16 one-thread nodes on four quiet cores; the wait over 3.4 s alone. Each row adds to the one above, and also has that hour's other changes to the shuffle.

| | By year | As a whole | Has begun the same years |
|---|---|---|---|
| 0be977887 | 1.42, 1.33 | 1.51, 1.56 | 6.23, 4.39 |
| The window, and shared checks (486cdfd83) | 1.33, 1.69 | 1.34, 1.47 | 2.65, 2.13 |
| Pausing on every node (7c0bc1df7) | 1.07, 1.07 | 1.09, 1.09 | 1.36, 1.32 |
| Also until its copies have checked (39d0a2bf8) | 1.09, 1.08, 1.07 | 1.11, **1.17**, 1.09 | **1.19, 1.46, 1.23** |

The last row was taken out again. Its gain is within the noise, and it left the simulated store 94.7% busy, where 95% is promised.

**The window alone shows no gain,** and pausing was not measured without it. In a unit test of 16 nodes its longest delay is 1.6 times that of the smallest windows.

**Pausing.** The coordinator sets a bit in the priority of every store-bound attempt of a job with at least twice the work, and the gate holds its requests. 083 feared that this idles a store that is only far away.
So a job gets it for at most twice what its work would take at the long job's pace. Spreading stays, since it gives the short job more readers.

**A rule went.** A job no longer preempts in order to spread, and no longer spreads while it waits for space. It may preempt for a further gang while some node does not read for it.
Simulated, with the waits over the time alone on 1, 8 and 16 nodes of the least memory, and on 4 with 8 MiB more:

| | 1 | 8 | 16 | 4 |
|---|---|---|---|---|
| Pausing alone | 1.04 | 1.07 | 1.05 | **1.18** |
| With spreading while it waits for space | 1.04 | 1.08 | 1.05 | 1.01 |
| **With preemption for a further gang** | 1.04 | 1.05 | 1.01 | 0.95 |

The store was 93 to 95% busy in the last row's three larger clusters, and 91 to 92% in the row above.

**The window.** It does not grow for a reply that is 25 ms later than the baseline, nor in a node's first round trip. The baseline outlives idle times. Each expiry doubles the time to the next, and growth after one is a quarter as fast.
With only the first of these rules the test's delay was 2.2 times the floor's, since a node's first replies always look early, and then 2.4, since all baselines expire together.
We did not lower the floor of six requests, since two hung chunks would then stop a node's reads. None of this has run against a real distant store.

**What remains.** The requests that were sent cannot be taken back: six for each core. One node cannot tell a queue from distance, so over minutes the delay can still creep up to half a second.
Where the store served two years in 0.6 s and the cores were the limit, the old build took 2.5 to 9 times as long, and the new one was not measured. Preemption does not yet save a checkpoint, so its other rules stay.
