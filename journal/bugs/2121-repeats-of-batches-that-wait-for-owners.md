# 2121: Batches that only waited for their owners were repeated

Subsystem: Lost nodes, stragglers and coordinators

**The problem.** With one slow owner among 24, one seed read 1.058 times its input, and the limit is 1.05.

**The guess was wrong** that heirs sat on batches that they had fetched. The leader's view at each tick showed mostly healthy, idle readers whose frames waited for four heirs, which were still catching up.
Most others had no batch left to read, so those readers counted as late. A second reader then waited for the same heirs.

Simulated, 24 seeds each. The limit is 438 further reads.

| Option | Most further reads | Seeds over the limit | The job takes |
|---|---|---|---|
| Before | 512 | 2 | 49 to 52 s |
| No speculation at all, as the floor | 352 | 0 | 49 to 52 s |
| **A wait for the network is no delay, until most readers have delivered everything** | 352 | 0 | 49 to 52 s |

The choice equals the floor in every seed. The test has its limit of 1.05 again.

A reader reports one wait, and the network goes before the store. So a hung read on a node that also waits for an owner is repeated later than it was.
