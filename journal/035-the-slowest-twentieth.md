# 035: The least possible 95th percentile of waiting time

Subsystem: Scheduling and sharing a cluster

Kind: measurement

## The problem

A cold two-year request should wait at most 2.4 times its time alone at the slowest 5%. We measured 3.8 to 4.0, and a model of a
cluster that loses nothing gave 3.1 to 3.3 ([014](014-fair-shares.md)). So there were two questions: whether another order does better,
and where the engine loses the rest.

## No order reaches 2.4 on these bursts

`bench/hindsight.py` finds the least p95 that any order could give on a cluster that serves one request in its time alone. It knows the
whole day beforehand, may drop the slowest 5% altogether, and is rid of all work but the cold requests. On the benchmark's day that is
**2.73**. The median of 100 days is 2.57, and on 31 of them it is within 2.4.

A p95 is a count of late requests. For that count the best rule is Moore and Hodgson's: go by deadline, and when one would be late, let
the longest step aside. `bench/queue_model.py` (a7d4b56), in times alone, medians of 100 days:

| | p50 | p95 | p99 | longest | mean | p95, seed 1 | p95, mean of the days |
|---|---|---|---|---|---|---|---|
| **fair, as built** | 1.02 | 3.32 | 4.62 | 5.14 | 1.53 | 3.14 | 3.75 |
| least left times size first | 1.02 | 3.37 | 4.63 | 5.14 | 1.53 | 3.14 | 3.75 |
| greatest slowdown first | 1.59 | 3.76 | 5.04 | 5.09 | 1.83 | 5.29 | 4.13 |
| most within 2.4 | 1.01 | 3.69 | 6.75 | 7.78 | 1.54 | 3.50 | 4.20 |
| most within 3 | 1.02 | 2.78 | 6.31 | 7.63 | 1.53 | 2.76 | 3.66 |
| most within 3.3 | 1.02 | 2.93 | 5.83 | 7.60 | 1.52 | 2.97 | 3.57 |

| p95, p99 on other days | no bursts | bursts of 3 | mixed sizes | one 45-year job | six of them |
|---|---|---|---|---|---|
| **fair, as built** | 2.18, 2.84 | 3.90, 5.26 | 2.60, 3.67 | 3.61, 4.80 | 2.70, 3.84 |
| most within 2.4 | 2.00, 3.37 | 4.90, 8.02 | 2.33, 5.39 | 4.08, 7.19 | 2.37, 4.92 |
| most within 3 | 2.11, 2.70 | 3.27, 7.73 | 2.49, 3.94 | 2.88, 6.86 | 2.55, 4.10 |
| no order's p95 is below | 1.91 | | 2.13 | 2.65 | 2.25 |

We expected the rule with the target as its deadline to win. It is worse than what we have: more than 5% must step aside, so the p95
falls among them. With a deadline of 3, fitted to this very load, the usual day's p95 is 16% shorter. But busy days pay that back,
the mean wait is the same, the p99 is 37% longer and the longest wait 48%. It moves the waiting to where a p95 does not look, and still
misses 2.4. **It was not built.**

## The engine lost its time in the finish

We suspected the long job's batches in flight, cancels, and the kill. A trace of every batch and tile of a whole day (970b1e9, requests
of 2 to 3 s) showed something else. Alone, a request ended 0.1 to 0.35 s after its last read began. With any job behind it, that was often
0.8 to 1.3 s. The next job starts to read when no batches are left, and its frames keep the owners so busy that their tiles hardly get finished.
Giving turns by rank does not help, since frames are taken in without a turn.

So other jobs now wait until the leader has all receipts (`precedence.rs`, b2bb5b8). The same job's next year does not, so a request
alone runs as before. The wait is at most a third of the time that the reading took: small jobs and slow stores must not idle the cluster.

Sixteen nodes on 8 cores of a busy machine, medians of nine alternating runs, 2.82 s alone. The input that the whole cluster has read by a
request's end does not depend on the machine's speed:

| | Ends, s: before | after | Requests' worth read by then: before | after |
|---|---|---|---|---|
| three in a row: the first | 3.52 | 2.89 | 1.45 | 1.01 |
| the second | 6.01 | 5.41 | 2.48 | 2.01 |
| the third | 7.66 | 7.98 | 3 | 3 |
| one beside a long job | 3.55 | 3.09 | 1.43 | 1.15 |

That grid has 20 tiles a year for 16 owners. With 32 the loss was smaller: 1.19 before, and 1.22 beside a long job. There is little to gain
by overlap: a lone request leaves the cores idle for 7% of its time, and three in a row for 4% before and 5% after.

In those runs a batch also looked a second time, once it had its turn, whether it had been overtaken. By itself that made no difference
that we could measure, and it was dropped.

The trace also showed that half of all lone requests began 0.2 s late. A member that asked for its leader's bell before the leader knew
of its appointment did not ask again for that long. Now it does within milliseconds (c0cd754).

Cancels left nothing behind. The kill made the request that was being served read 82% of its input again, since a synthetic chunk can
only be read whole. Everyone in the peak's queue waits for that.
