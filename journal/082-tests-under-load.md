# 082: Tests that depend on the machine's load

Subsystem: Tests, simulation and outside checks

Status: partly superseded by [117](117-bytes-under-load.md)

## The problem

The limit on the bytes that branches send had gone from 1.1 to 1.4 after one failure at 1.106, and at 1.4 it may not notice that filtering is lost.
An independent reading listed a dozen more tests whose figures depend on the machine's load.

## What we did

We ran the Python tests of 238e92f once, six at a time, on 32 cores with a load average of 50 to 110. None of the listed tests failed. Two others did.

**A damaged chunk could stay in the local cache.** A reader that could not decode a chunk sent its home an empty record to replace it. That
raced with the write of the damaged bytes, and was dropped if the write was still under way. The next job then failed on a chunk that the store had right.
Ordering the two writes would not have been enough, since any write may be dropped. Now a batch that fails is read once more without
the cache, which also replaces the records. So a damaged hit fails no job at all.

**The sampler measured another process.** A node was killed, and within half a second its process id had gone to something that held 340 MB.
The sampler now checks the process's start time after each sample.

For the listed tests:

| Option | |
|---|---|
| Loosen the limits | It hides regressions, as above. |
| Retry, or take the best of several runs | It hides rare faults of the system. |
| **Judge the figure in simulated time over many seeds, and on real nodes with no other test running** | It adds about three minutes to `make test`. |

The mark `alone` does the second half. Branches are back at 1.1: real nodes gave 1.02 and 0.81 on the busy machine, and the simulation has 24 seeds on cores of three speeds.
**One of those misses the limit,** since the check for a backlog came back ([080](080-one-straggler-rule.md)). With seed 0, a p90 with a mean sends 1.22 times as much as apart. Together they send
the usual 5.1 MB, but apart only 4.2 MB for the usual 4.8. The test keeps it as an expected failure, with a ceiling. The other seeds stay under 1.04, and without that check all are under 1.08.
Other work on the machine can still disturb such a test. If it does, the figure belongs in a benchmark, and not under a looser limit.

Two tests were changed to wait for events, or to check that their condition occurs. The polling reader now holds the last year back until it has seen a chunk.
The test in which planning waits for memory had stopped testing anything: its plan had come to fit the planner's first reservation, so it never waited.
It now has 500 years, and asserts that it waited.

`quantile.local_sample_cost` showed no gain, and had stayed only because `test_one_slow_disk` needed its spill ([063](063-data-path-removals.md)).
It is gone, and that test has twice the input.

## A test that runs alone still shares a busy machine

With other work on the machine, the real-node case of a p90 with a mean failed about four runs in ten, at up to 1.32, and did the same at 238e92f. Its limit of 1.1 is
now held by `bench/speed/branches.py`, which fails above it, and by the simulation. The test keeps that case's check of the results, and the limit for three quantiles.
[117](117-bytes-under-load.md) has since fixed the cause, restored that limit, and removed the expected failure.
