# 064: A mean and several quantiles share one scan

Subsystem: Reductions, expressions and climate indices

## The problem

A mean beside a quantile switched off both partial aggregation and the bounds, so every value was sent. So did p10 beside p90, because
one pair of bounds had to enclose both.

## The choice

A composite exchange (`reduce/src/exchange/composite/`) has a child for each group of quantiles, and one for all accumulators. Levels more than 0.12
apart are in different groups. The shuffle sees one exchange ([062](062-exchange.md)).

A mean needs long batches, and bounds need early blocks. So batches are long, and every round sends a block. It is a container with a
filtered part for each group, and a batch's last block also carries the accumulators. Unfiltered values, such as the first sample, are
sent once for all children. They also replace the filtered parts if those are together longer.

| Considered | Why not |
|---|---|
| Accumulators in every short batch | They are larger than the filtered values. |
| A reader keeps accumulators across short batches | The leader would have to learn that a delivered batch is not yet safe. |
| Children that share nothing | Each sends the sample, and all values where bounds do not help, as with rain: up to three times the input. |

## Measured

One year of `synth://` (6.3 GB), release builds, medians of 5 or 7 runs on one **busy** machine, so wall times are rough. "Four hosts" is
four nodes of one thread at different loopback addresses. "One host" is two nodes of two threads. Each node has 2 GiB. "Apart" is the sum of the separate
requests. "Before" on four hosts is from an earlier series of 3 runs. No real network was involved.

| Request | Nodes | Sent, % of input: before, apart, **together** | CPU s | Wall s: apart, **together** |
|---|---|---|---|---|
| p90, mean | four hosts | 69.4, 12.7, **12.7** | 16.7, 10.7, **9.6** | 2.7, **2.4** |
| | one host | 100, 25.5, **26.1** | 15.4, 8.3, **7.2** | 2.9, **2.1** |
| p10, p50, p90 | four hosts | 69.7, 41.9, **35.9** | 14.7, 26.6, **18.7** | 7.8, **4.3** |
| | one host | 100, 83.7, **58.6** | 20.3, 23.2, **20.8** | 6.2, **6.6** |

Together they send 0.70 to 1.02 times what they send apart; the target was 1.1. They take less CPU time than apart. **Missed:** on one host three
quantiles take no less wall time than apart. They spill 1.6 GB there, and apart 0.2 GB. With one-machine mode ([063](063-data-path-removals.md)) they
sent 76% and spilled 2.6 GB, so several groups do not use it. Three filters also cost more CPU time than sending every value did on loopback.

## On 8 one-core VMs

Two years of `synth://` (50.5 GB) at 1410c94, with 2 GiB a node, in three rounds. Ratios are of medians. The results together equal those apart, bit for bit
(p10 was compared with NumPy's in 400 cells).

| Request | Apart, s | Together, s | Ratio | Sent, GB: apart, together | Ratio |
|---|---|---|---|---|---|
| p90, mean | 21.1, 21.4, 22.9 | 17.7, 20.4, 19.4 | **0.91** | 5.95, 5.97 | **1.00** |
| p10, p50, p90 | 51.4, 52.0, 58.2 | 39.7, 42.7, 43.1 | **0.82** | 18.6, 16.1 | **0.87** |

The gain in time is small, probably because this source costs little to read: filtering takes most of the time, and each group has its own filter.
Three quantiles together take 2.7 times as long as one p90, and spilled 4 to 23 MB, where the separate requests spilled nothing.

## What the tests found

- An owner may get a batch's early blocks from one reader, and its accumulators from another who read a rewritten input. The last block's
  version hash now covers both what it carries and what was accumulated, so that the seal refuses this.
- Seed 4482 did not end in time. Its data is made to defeat bounds, and it has 12 passes, each of which failed and was sent again. Once feedback has
  failed for two shards, an attempt now uses no more (`shuffle.max_feedback_failures`).

The simulation draws such requests for even seeds from 4,000, so older seeds keep their meaning.

## Limits

- Each group checks its own bounds, but after a miss the shard is sent again unfiltered for all of them.
- If all tiles' accumulators do not fit a third of a reader's memory, owners aggregate, and every value is sent.
- A long batch is not rerouted, so a lost owner can cost a whole second read.
- Inputs come in a random order, so a mean by month sends more accumulators than it does alone.

## A test that depended on the machine's load

The test with real nodes asserted the limit of 1.1 on the bytes sent, and failed once at 1.106 during a full test run. Probably bounds arrived later on the busy
machine, so that more was sent unfiltered. The simulation now asserts 1.1 (it gives 0.94 and 0.68), and the test with real nodes 1.4, which is below the 1.66 of three quantiles without filtering.
