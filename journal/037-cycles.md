# 037: A CPU profile of the quantile kernels

Subsystem: The shuffle, and its speed

Kind: measurement

## The problem

The main job is limited by processors on every cluster that we have. `perf` on eight one-core nodes showed its kernels waiting
for memory, more than computing. (Build with `-C symbol-mangling-version=v0`, or every kernel is called `enabled`.)

## Steps

All on a **very busy** Xeon, whose speed varied by half. Kernel figures are ms for a GB of input, from a throwaway program that takes
16 tiles through a year on one core. They are scaled by the synthetic source's time in the same run, taken as 160.

| Step | Figures | |
|---|---|---|
| An owner counted its tile's batches for every parcel; now it keeps those it lacks (bd0b2af) | was 2 to 5% of a node, with one hour to a parcel | Kept. |
| The sieve prefetches the line that its last vector reaches into, and the next tile; into the second-level cache (9609621) | 240-330 to 150-180 | Kept. |
| Squeezing and expanding prefetch, and leave a bitmap's bytes unscaled (9609621) | 85-95 to 50-55 each; 12.8 to 12.6% sent | Kept. |
| Hours of which no valid value passed the sieve, 70% of them, are counted in one sweep (171ee2c) | finishing 210 to 160; a median 250 to 215 | Kept. |
| The synthetic source's tables are aligned (74c9dee) | about a tenth of its time | Kept. |
| Slabs of 256 to 512 cells; prefetching 20 rows ahead, or exactly what a row needs | no change | |
| Prefetching rows past the cache, to leave it to the columns | finishing 190 to 290 and more | **Wrong guess.** |
| The last 32 keys of a selection all compared with each other, in two ways | no change | |
| The synthetic source prefetches its output | a third slower | |

171ee2c also prefetches the next column, and cuts tails with vectors. Neither was timed alone.

## Together

`bench/separate_machines.py`, 16 nodes and 50 GB, in turn on an AMD EPYC guest that ran nothing else, though its host did. Both wrote
the same bytes. Other changes lie between the two commits too.

| Seconds | Runs of each | 970b1e9 | d013fb5 |
|---|---|---|---|
| 90th percentile | 12 | 7.79 (4.76-8.75) | 6.45 (5.03-8.10); faster in 9 of 12 pairs |
| median | 6 | 11.02 (9.89-13.13) | 10.84 (9.59-11.07); **no gain beyond the noise** |

`bench/shapes.py`, twice for each on the busy machine, showed no shape slower beyond the noise: not rain, missing cells, small grids
nor tight budgets. An idle node takes 18 to 20 MB, as before.

## Large chunks

[030](030-wide-gangs.md) suspected a loss of speed since 080f9c2. We scaled the job down: 2,000 chunks of 18 MB, eight nodes of
300 MiB on one busy disk, one hour to a parcel, nearly all of it spilled. 080f9c2 took 40.0 and 38.8 s, and 171ee2c (before its
last rebase) 30.3 and 25.4 s. So **no loss was found**, but chunks of 1 GB themselves were not run.

That profile showed warm nodes clearing pages, also for the batch's buffer. Kept memory was unmapped oldest first, so
a merge that wanted a new size could cost the reader its whole buffer. A long mapping now counts as younger in proportion
(d013fb5). Clearing fell from 9.0 to 2.3 processor seconds of about 160, in one run each.

## What is left

- **First touches.** A cold job here spends 22 of 160 processor seconds clearing pages, mostly for the parcels that it holds. Nothing was gained there.
- Where all is spilled, selection in short columns and merging are the owner's largest costs, and writes through the page cache take 3%.
- An owner still expands a whole tile and then walks it slab by slab. Sorting keys into slabs while they are in the cache would save
  a twentieth of a node's time, by our estimate, and was not built.
