# 1820: In a burst, the benchmark's own store was the limit

Subsystem: Scheduling and sharing a cluster

Kind: measurement

Corrects the reading of [1442](1442-harder-days.md).

**Problem.** In bursts, planning took 2 to 6 s in place of 0.2. We guessed at the limit of eight submissions at once, and at the planner's subprocesses.

Both guesses were wrong. Sampled each second, all planners together used at most 0.4 cores. But the store's process used a whole core, and its link was only 10 to 40% busy.
It had a Python thread for each connection, and managed 1,200 to 1,800 requests a second. Each cached year costs 365 checks of access ([1443](1443-cheap-checks-of-access.md)), so a burst filled it, and the planner's requests stood behind those.

| Option | |
|---|---|
| Fewer checks | Not built. They keep a promise about access. |
| A server without any limit on requests | Not built. It would be kinder than S3. |
| **One thread with asyncio, and S3's 5,500 requests a second for one prefix** | Chosen. The traffic, the link and its queue are as before, and checks still wait in that queue. |

With the same binary, planning in a burst then took 0.2 to 0.7 s, and once 1.4. **This gain is the benchmark's, and not the product's.** It also helps 0.7.0 more than 0.6.0, which checks fewer objects.
So figures from before this change cannot be compared with later ones.

**The day's length.** Seed 41 takes 163 s on eight cores, which are 29% busy, and a minute more to start and to check its answers. `--at-once` runs several days side by side, each on cores of its own.
