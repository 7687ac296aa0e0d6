# 2101: Frames and spill on many small nodes: five savings that are not in the code

Subsystem: The shuffle, and its speed

## The problem

A GB of a p90 costs 255 small nodes 2.5 to 2.8 times the processor time that it costs 16, where the target is 1.5 ([2060](2060-a-wide-gang-on-one-machine.md)).
Sixty nodes of 200 MiB, with 18 GB on eight cores, show two causes.

- **Owners get no memory at all.** Optional buffers leave a quarter of so small a pool free, and no more than that is free. So each block is spilled by itself: 530,000 writes, and 1.6 million calls of `fstatfs`.
- **Half of the time is on the async threads,** for only 84,000 frames. A frame passes through five threads' turns, each presumably with cold caches. No function stands out.

## Options

Core-seconds a GB on those 60 nodes, in single runs on a very busy machine. All gave the same bytes.

| | Without | With | Commit |
|---|---|---|---|
| A. Each pruned tile may borrow one run from the free quarter | 5.49 | 4.63 | "Let each pruned tile borrow one run…" |
| B. The sender is woken once for a frame's worth of entries | 4.63 | 4.09 | "Wake the sender once…" |
| C. Blocks wait for a full frame while the schedule has no feedback due | 3.80 | 3.26 | "Try fewer frames…" |
| D. Readers reserve only for the longest batch that occurs | 3.26 | 3.23 | The same |
| E. Small frames are inserted on the thread that received them | 4.09; 3.23 with C | 3.67; 3.05 | "Try inserting small frames…" |
| Owners borrow all but a tenth of the pool | 4.63 | 5.51 | None |
| Feedback is decompressed on the async thread | 3.67 | 3.65 | None |
| One async thread in place of two | 3.65, 3.52, 3.33 | 3.28, 3.06, 3.25 | None. Heartbeats would wait behind frames. |

C sent 9.6 to 9.7% of the input, where other runs sent 9.3 to 9.6%.

A to D, with the changes of [2100](2100-the-cycles-of-sixteen-nodes.md), then ran 158 GB on 32 quiet cores, in three turns. These are each cluster's second job. All answers were checked.

| | 0.6.0 | A to D |
|---|---|---|
| 16 nodes: seconds | 10.8, 11.8, 11.6 | 11.7, 11.8, 11.3 |
| Core-seconds a GB | 1.99, 2.06, 2.10 | 2.09, 2.14, 2.06 |
| Sent | 7.3% | 6.9% |
| 255 nodes: seconds | 42.6, 41.3, 39.0 | 24.6, 25.8, 24.6 |
| Core-seconds a GB | 7.97, 7.64, 7.14 | 4.24, 4.31, 4.13 |
| Sent | 10.2% | **11.5%** |
| The ratio of core-seconds | 4.0, 3.7, 3.4 | **2.0** |

Whether C causes the further bytes on 255 nodes is not known, since no build without it ran there.

## The choice

**None of A to E is in the code.** They are in the history, to be taken up one at a time.

- With A to D, four of the first 96 simulated tests newly failed: `an_owner_that_is_slow_for_a_short_spell_costs_no_second_read`, `an_owner_that_takes_over_twice_as_long_as_the_others_keeps_its_shards`,
  `a_member_is_reinstated_only_twice_in_one_attempt` and `nodes_with_empty_disks_go_on_after_all_were_stopped`. In the third, the job ended before its last fault was injected. The others were not traced.
- With only A and B those four pass, and so does the loss of a quarter. But `a_slow_owner_in_a_wide_gang_costs_few_reads` then no longer failed as it is expected to. That was not traced either, and most of the simulation did not run.
  These two are small, save a quarter together, and send no more, so they should come first.
- E takes the wait for a thread out of the time by which a slow owner is found, and the simulation would not charge for the insertion.

Even with A to D, owners this small spill all that they get.

## The released code

The same benchmark at 80bf1e6a, which has none of A to E, in three turns with 0.6.0. All answers were checked.

| | 0.6.0 | 0.7.0 |
|---|---|---|
| 16 nodes: seconds | 10.9, 11.6, 10.6 | 11.7, 11.0, 11.3 |
| Core-seconds a GB | 1.98, 2.00, 1.88 | 2.09, 1.99, 2.01 |
| 255 nodes: seconds | 41.3, 36.8, 37.8 | 31.8, 30.9, 30.4 |
| Core-seconds a GB | 7.59, 6.57, 6.74 | 5.24, 4.98, 4.86 |
| Sent on 255 | 10.2% | 11.2% |
| The ratio of core-seconds | 3.8, 3.3, 3.6 | 2.5, 2.5, 2.4 |

On 16 nodes the median is 4% slower, within the ranges. On 255 it is 18% faster, but sends a tenth more, so most of those further bytes were not C's.
