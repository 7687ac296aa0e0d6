# 101: The benchmark of two days on one archive, and three bugs that it found

Subsystem: Scheduling and sharing a cluster

Kind: measurement

## The problem

The benchmark of [070](070-one-archive.md) was unlike production: a cold request took 2 s, so fixed timers weighed too much, sixteen nodes shared two cores,
and the coordinator was never killed. It had to change before it could judge [sharing the store](083-sharing-the-store.md) and [precomputing](089-precomputed-statistics.md).

A cold request now takes 5.3 s, and the cores are busy for about a third of the time. Time in which no request is open is skipped. The seeds are new, and two of five kill the coordinator.
A second day follows the first. In *mixed* traffic a quarter of the requests ask for other quantiles, parts of years, or months.
The easier regime alone helps: 238e92f, whose p95 with a local cache was 1.8 to 2.8, now gives 1.43. So that is the figure to compare with.

## Two faults that it found

With both changes built (d27f33f), the local cache alone gave 1.26, 1.50, 1.81, 1.46 and 1.20. A fluid model of the same five days, with the same cache and no overheads, gave
1.00, 1.12, 1.43, 1.00 and 1.16. Our first guess was the cache's admission rule. In the model, on 30 seeds, admitting on ties moved the mean p95 from 1.19 to 1.18, and LRU to 1.24. So we left it,
and listed the slow requests with what ran beside them.

**A request with 95% of its input cached took longer than a cold one.** After a node was lost, most rounds had no miss, and each of those told the gate that the attempt needed no store.
The long job's queued requests then went ahead of the other rounds' misses. An attempt now keeps the store while any round waits for a miss: 5.3 s became 1.1 s, and 3.3 s became 1.6 s, in single runs.

**An aged job kept its turn for sixteen years' work.** Its age was reset when a sub-shuffle committed. But a long job runs many years side by side, and they end together. One request waited 7.5 times
its time alone. Service is now counted by progress, so the turn ends after one sub-shuffle's work however that is spread. Both fixes are in 67209c4.

## Results

At bb2dc5d, on 16 one-thread nodes, with three such clusters on each VM of 8 cores. All 12,084 answers of the 76 days equalled NumPy's. [docs/speed.md](1507-measurements-of-earlier-releases.md#forty-users) has the table,
and `bench/results/two-days.json` the figures of every day. The medians of the p95 are 1.18 with the local cache, 1.16 with precomputing, 1.16 with both, and 0.05 on the next day.

- The two fixes were developed on three of the five reported seeds.
- The kill met a two-year request on only 45 of the 76 days, since most requests now take 0.2 s.
- Each day ran once. The old and the new build ran at the same time, on different VMs.

## A third fault, found afterwards

Six quantiles with a local cache read their input 1.8 times, against 1.4 with shared scans. The second job had looked its chunks up before it waited for the first, and then read them all from the store.
It now looks again after waiting (99270d8): 1.03 to 1.05 times the input, and a longest wait of 1.03, in three runs of a debug build. The days were not played again after this.

## What failed

**The store's own queue.** The smallest request windows of 16 nodes hold about 0.7 s of this store's work, which a new job must wait for. We think that this is why two years beside thirty as a whole take 1.18, and not 1.15.
We let the window shrink to one request a core while replies were over 100 ms late. Two runs showed no gain, probably because a window that opens on a full store takes the queue for the store's distance. It was not committed.
