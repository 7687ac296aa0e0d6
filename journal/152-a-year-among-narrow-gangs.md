# 152: Splitting a year among narrow gangs is slower than one wide gang

Subsystem: The shuffle, and its speed

Kind: measurement

## The problem

In a gang of 127, a machine does 60% of what it does in a gang of 16. The other design for a large cluster splits a year in time among narrow gangs,
and merges their partial results for each tile. A node then has few peers, however large the cluster is.
[110](110-one-node-in-two-gangs.md) tried its first half, but some nodes were in two gangs, so its times said little.

## The experiment

The first half needs no new code: `--by=1252h` cuts a year into seven sub-shuffles, and `GRIDSHIFT_TUNING=wide_gang_width=18` gives each a gang of 18.
Seven, because 7 x 18 fills 126 of the 127 machines. The leaders' logs show that all seven began within 0.2 s, and that the wide gang had 127 members.
The setting does not affect a job of one sub-shuffle here, so both designs ran alternately on the same processes.

**The sevenths are consecutive, and each gang computes the p90 of its own.** A real split would interleave the hours, so that every part is a sample of the year.
That would pass the same share of values, since bounds are chosen by rank. Nothing is paid for the merge.
Both results were discarded, so the only check is that each run counted as many valid values as a checked one.

One synthetic year of 1.0 TB, on 127 one-core VMs, with version 0.5.0 (3a5347a9). They are the jobs `p90-discarded` and `p90-in-sevenths` of `bench/scale/separate_machines.py`.

| | Seconds | Sent | Filtering and owning, s of each core | Cores busy |
|---|---|---|---|---|
| **One gang of 127** | 26.6, 24.9, 25.2 | 10.7% | 20.5, 19.5, 20.2 | 79 to 86% |
| Seven gangs of 18, without the merge | 37.7, 33.5, 32.5 | 17.7% | 29.7, 25.9, 25.4 | 82 to 85% |
| For comparison: one gang of 16, with a whole year of a smaller grid | 14.3, 13.5, 12.6 | 7.1% | 10.2, 9.8, 9.2 | 91 to 95% |

Every machine read 8 GB in every row. Just before these runs the wide gang took 22.4 to 23.7 s, with its result written. We do not know why it was slower between the split runs.

**The split takes 1.3 times as long before its merge has begun.** A narrow gang is fast because it has a whole year of few cells, and not only because it has few peers.
With a seventh of the hours, the margins of its bounds are 2.6 times as wide, and each owner selects bounds for seven times as many cells.

## The merge, by calculation

How many of a seventh's 1,252 values lie below the year's p90 has a standard deviation of 9.8. A chance of 1e-10 of a miss needs about 67 values on each side.
So a merge in one step moves a tenth of all values. Packed to half their size, they are about **5% of the input**, which makes 23% in all, for the wide gang's 10.7%.
A search in several rounds could move under 1%, but all gangs would wait for the slowest in each round.

## The choice

One wide gang, as before. The merge is not built.

Not measured: narrow gangs that share their samples, and so have the whole year's bounds. They would send every sampled value twice, and each cell would still have seven owners to prune it.
Nor was the split run at full size, where its owners would spill more.

## What else these machines showed

The tables are in [1701](1701-the-main-job-on-600-machines.md).

- **The loose start is where the time goes.** At full size, the first quarter of the input took half of the time, and more than half of the bytes that were sent. The last half took 77 s of 219.
  For 7 to 10 s of that start the cores were under 30% busy, in both runs. The gang was probably waiting for an owner that was making bounds from spilled blocks, but no profile was taken.
- **No healthy member was dropped.** Leaders logged over 400 times that an owner was behind. None was excluded, and no input was read twice without a fault.
  60cf308 read 17% of its input twice on the same machines.
- **A rechunk on 16 machines is 9% slower than at 60cf308,** whichever build runs first. Near its end the cores are about half idle for three seconds, and at 60cf308 they are not. The cause was not found.
