# 155: How often quantile bounds miss, and noticing it early

Subsystem: The shuffle, and its speed

## The problem

A missed bound cost a second read of the year, and nobody had measured how often that happens. The owner finds the miss only when it finishes the shard.
The shard then gets a new owner, without feedback. Every chunk that overlaps it is read again (a compressed one in whole), and all its values are sent.

## How often

**By chance: almost never.** Inputs are read in a random order, so seasons, daily cycles, trends and ties do not matter. Bounds come only from the year's own sample:
a new owner inherits those of the same year ([103](103-inherited-bounds.md)), and another year's were given up ([116](116-pruning.md)).
The limit of 1e-10 for each bound is a Chernoff bound, which is about 17 times the true chance. If all cells were independent, the full-size job's 5e8 cells and 8 to 14 bounds would
miss in a few runs of a hundred, and a year of ERA5 in one of 10,000. Neighbouring cells have the same weather, so the real chance is lower.

**Wrong guess: that the sample is random.** The *order* is. The sample is what has *arrived*, and chunks that are quick to read arrive first. If the time depends on the values,
the sample lacks up to as many slow chunks as the gang reads at once. The margin of a median's first bounds is about 35 chunks.

`bench/speed/missed_bounds.py` serves one region's year from S3, where nights and dry hours compress to nearly nothing. At 56d4b712, on one **busy** machine:

| Nodes | Fields | Runs | With a miss |
|---|---|---|---|
| 16 or 48 of one thread | sunshine, rain, a summer in a faster store; p90 and median | 18 | 0 |
| 16 of eight threads | the faster summer, p90 and median; the p90 of sunshine | 3 | 0 |
| 16 or 32 of eight threads | **the median of sunshine** | 8 | **2**, which read 2.2 and 2.4 times the input |

That median is the worst case: it lies on the edge between the quick half of the year and the slow one.

## Options

| | |
|---|---|
| Sample only an unbroken start of the order | Exact for any data. But the slowest read then delays every bound, and a delay of 1% of the year sends 0.5% more ([117](117-bytes-under-load.md)). Not built. |
| Widen the bounds by the number of overtaken chunks | Also exact. The owner cannot tell a slow chunk from one that waits at its reader, so wide gangs would get no early bounds. Not built. |
| Each reader sends its batches in order | The bias would fall to a batch for each node. One stalled request would stop the node. Not built, and the next thing to try. |
| **Notice the miss early, and start again at once** | Chosen. It costs a healthy job nothing. |

## How it works

Each new sample is larger and less biased than the last. If its own quantile lies outside a cell's old bounds, the owner drops the shard at once. For a random sample that is less
likely than the miss itself. Inherited bounds are exempt, since they may come from a larger sample than the new owner's.

Once two shards have missed, the leader starts all of them again without feedback, unless half of the input has arrived. Otherwise the shards that miss
narrowly would each cost another read later. Readers now also replay the blocks of such a second try to a new owner, since those are not filtered.

## Measured

The median of sunshine missed in 2 of 7 runs, and then read **1.3 and 1.6** times the input. It sent 21% of it, as before, where a run without a miss sends 3 to 5%.
On a VM of eight cores, which were the limit, it missed in none of five runs before and four after. In the simulation, where every sample is biased, at most 1.3 times the input is read.

## Limits

- Misses are no rarer. A narrow one is noticed late or only at the end, and then costs a second read, as does one by chance in the last bounds.
- Tiles that are too long for columns in memory are checked only at the end.
- Early detection hid the planted bug `inherited-bounds-not-applied` from its test. A pattern whose values fall only after the last bounds now catches it.
