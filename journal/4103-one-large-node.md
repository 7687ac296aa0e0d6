# 4103: One large node: its first job, its threads, and its roofline

Subsystem: The shuffle, and its speed

Kind: measurement

**Problem.** A node's first job was said to take 1.5 times as long as later ones, and the main job 1.0 to 1.3 core-seconds a GB more than bare decoding.

**Method.** `bench.speed.large_node`: one hourly year of ERA5's grid in Blosc, 36 GB decoded, from files. A quiet machine of 32 virtual cores, three alternating runs of each build, every answer checked. Costs are core-seconds for each decoded GB. A node with 64 GiB keeps a sixth of the input to save cycles (journal 1404); one with 8 GiB keeps 2%.

| 0.8.0 | First job, s | Later jobs, s | Later cost | Bare decoding |
|---|---|---|---|---|
| 8 threads, 64 GiB | 6.50, 6.52, 6.52 | 5.93, 5.79, 6.30 | 1.49, 1.46, 1.58 | 0.38 |
| 8 threads, 8 GiB | 6.66, 6.86, 7.52 | 6.85, 6.73, 7.54 | 1.64, 1.60, 1.79 | |
| 32 threads, 64 GiB | 5.03, 4.70, 4.19 | 4.98, 4.70, 3.84 | 2.58, 2.41, 2.06 | 0.61 to 0.69 |
| 32 threads, 8 GiB | 4.12, 3.94, 4.42 | 4.03, 3.94, 4.44 | 2.47, 2.38, 2.29 | |
| tensorstore and NumPy, 32 threads | 18.2, 12.2, 12.6 | | | |

## The first job

It takes 1.00 to 1.13 times as long as later ones. I had expected 1.5, and saw that on another virtual machine, which gives free memory back to its host: 25.1 s and then 14.3, with a fifth of the samples in clearing new pages. There, the node with 8 GiB cost 1.58 on its first job, and the one with 64 GiB 1.98. So the penalty is the host's price for a fresh page, times the sixth that a lone node keeps. Stripes end it for large chunks, since their pages are used again.

**Tried: upper bounds on a lone node too,** which halves what it keeps and retires a rule. With 8 threads the first job took 6.57, 6.61 and 7.14 s, and later ones 6.51, 6.31 and 6.77. That is no gain at first, and a loss of 9% later. The change was one line, `may_send_tail = false`, and is not kept.

## Threads, and the roofline

From 8 to 32 threads the cost of bare decoding rises 1.6 times, and ours rises 1.6 times too. So the engine adds no contention of its own that shows here. The likely cause is that the virtual cores are hardware threads and share their caches; I did not confirm it. But only about 20 of the 32 were busy on average, so a job of 4 s has a start and an end that matter.

For 128 cores the limit is calculated. A decoded byte is written and read once by the filter, and the stored bytes and the kept sixth add about as much again: 3 to 4 bytes of memory traffic for each. At 300 GB/s that allows 75 to 100 GB/s. The cores allow 85 GB/s at a cost of 1.5, and a link of 100 Gbit/s brings 12 GB/s stored, or 27 decoded. So on such a machine the link is the limit, three times over.

## What stands in the way

The cost above decoding is 1.1, against a target of 0.6. The profile is flat: decoding 27%, the filter 13%, and nothing else of ours over 3%. The one large step left is to filter each Blosc block while it is in the core's cache, which ties the codec to the exchange. It was not tried.

Gridshift takes 0.28 to 0.39 of the time of tensorstore with NumPy, which needs the whole year in memory.
