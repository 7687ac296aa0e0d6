# 180: Forty users measured again: the discount for cached input counted twice

Subsystem: Scheduling and sharing a cluster

Kind: measurement

## The problem

The forty users were last measured at bb2dc5d ([101](101-two-days-on-one-archive.md)), and much changed afterwards. Two seeds of five had a p95 of 1.5.

## A discount that was counted twice

We listed each slow request with what ran beside it. A request for two cold years was passed by a later one for four, of which two were cold and two were copied from the result cache.
The queue charges a fifth for input that the local caches probably hold. It worked out that share over all four years, and applied it to the two that were left.
Only uncommitted sub-shuffles now count.

## The days again, on new seeds

Five new seeds, with each build's cluster beside the other's on one VM of 8 cores. [docs/speed.md](1507-measurements-of-earlier-releases.md#forty-users) has the table, and `bench/results/forty-users-0.5.json` every day.
The medians of the p95 at 7be9c4ab are 1.26 with the local cache, 1.10 with precomputing too, and 0.07 on the next day. At bb2dc5d they were 1.18, 1.16 and 0.05, on seeds whose own figures
ran from 1.06 to 1.54. So neither a loss nor a gain is shown. Each day ran once, and the kill met a two-year request on 8 of those 15 days.

A cold request alone takes 5.3 s, and took 5.2 s at 60cf308.

## A lag that counts inputs: built, and left out

The leader gives no batch to an owner that has fallen behind. It measures that lag in batches, as if all had the same size, but the first and the last are small. So towards the end an owner can seem
to be behind although everything has arrived, and it stops reading. Commit f8f3d517 counts inputs, and the next commit takes it back.

| | Batches | Inputs |
|---|---|---|
| A year on 16 nodes, limited by the store, on a VM, s | 10.14, 10.08, 10.08 | 10.15, 9.92, 9.88 |
| The same on 32 cores, s | 10.01, 9.99 | 9.80, 9.81 |
| Forty users with the local cache, p95 | 1.28, 1.25, 1.28, 1.26, 1.09 | 1.29, 1.19, 1.25, 1.27, 1.08 |
| With precomputing too | 1.26, 1.10, 1.13, 1.05, 1.07 | 1.30, 1.09, 1.20, 1.06, 1.06 |
| Their cold request alone, median, s | 5.34 | 5.32 |

The gain of 2% in the first two rows is real, but it does not reach the waits that we care about. As built, each report costs the leader a pass over all batches, which a full-size year has by the thousand.
That cost was not measured in a wide gang, where the leader is already busy. With a running total it would be worth another try. The row for "neither" in docs/speed.md was measured with this change.

Our wrong guess on the way was that the change costs a quarter more processor time. The first build of each round of `bench.scale.recovery` can pay that much more, whichever it is.
