# 089: Precomputed statistics of declared archives

Subsystem: Caches and reuse

## The problem

When the store is the limit, the cores are idle, and forty users ask for a few statistics of the same years. Each new statistic or region read its years again.
The usual statistics of a year take under 1% of its size, so the first read should leave them behind, as a database keeps a materialised view.

## Who computes them

| Option | Why not, or why |
|---|---|
| A shared scan ([068](068-shared-scans.md)) with one more consumer | It keeps attempts that belong to no job, and the hull. |
| The request's own attempt writes statistics beside its result | Its tiles are the user's, and its region is too small. One attempt would need two tilings. |
| A second job that the request waits for | Priorities, cancelling and recovery would all have to link the two. |
| **The job's own attempt runs a wider task, and the job is then derived** | Chosen, and the only one built. It needs one kind of reuse and one outcome. Waiting, failover and commits are as in [067](067-contained-requests.md). |

The wider task has tiles of its own, so all requests for the same chunks agree on it. It also computes the request's statistics, so an unusual quantile reads once too.
It uses short batches. Quantiles all over the range need every value anyway, and with long ones a lost owner costs a whole second read ([064](064-branches.md)).
A fill is an ordinary job without a DEST, which wants only the declared statistics, and whose last step checks their versions.

## What is kept

Every NumPy method puts the quantile `q` of `n` values between the ranks `nq - 1` and `nq`. So three order statistics serve all thirteen, and the median. Two would not.
The variance of the population gives every `ddof` and the root by the same two operations as a cold run, so exact sums need not be stored. `min_count` is applied when deriving.

Bytes a cell for one quantile of 8,784 values, with zstd at level 1, on noise. The p90 itself takes 3.6 and 6.9.

| The three values are stored | `float32` source | Byte-shuffled | `float64` source | Byte-shuffled |
|---|---|---|---|---|
| as they are | 8.3 | 6.2 | 20.7 | 16.7 |
| as the middle one and two XORs (7db2df3) | 7.0 | 6.1 | 19.8 | 16.6 |
| **as the middle one and two differences** | 6.3 | **5.5** | 19.6 | **16.1** |

Each quantile has files of its own. Measured on real nodes, a p90 reads these bytes a cell, with its counts:

| Source | Read | Its own result, compressed | Ratio | All statistics |
|---|---|---|---|---|
| the benchmark's archive | 4.6 | 3.1 | 1.5 | 127 |
| `synth://` | 6.7 | 4.7 | 1.4 | 161 |
| `float32` noise | 7.0 | 3.6 | 2.0 | 188 |
| `float64` noise | 18.4 | 6.9 | **2.7** | 453 |

Before compression a result has 16 bytes a cell. At full size `float32` statistics would take 32 to 48 GB a year, in 63,800 files, and 153 GB is reserved while they are made.

A cached file is read whole, by each strip of the request that touches it. Counted at full size, without data (`reuse/src/derive/tests.rs`), each is read so many times:

| Shards of the statistics | Tiles of 75 | 100 | 256 | 1,000 |
|---|---|---|---|---|
| 2 x 12 tiles (7db2df3, with the larger strips) | 1.40 | 1.54 | 1.59 | 1.99 |
| **7 x 3 tiles,** as high as the main job's shards | **1.04** | 2.09 | 2.07 | 1.80 |

The main job is then 136 batches, each of which also reads the entry: about one more byte a cell. So it stays within twice its compressed result on smooth `float32`.
**Other tiles, noise and `float64` miss that,** at 2.3 to 5.7 times. Ranged reads would cure the tiles, but need a checksum for each chunk. No full-size year was run.

## What it costs

`bench/sharing/precompute.py`: 16 nodes on one busy machine, behind a store that serves two years in 5 s. Three alternating runs of a release build, in seconds.

| | Undeclared | Precomputing | Ratio of medians | The same, with a debug build |
|---|---|---|---|---|
| global p90 | 5.40, 5.32, 5.33 | 5.49, 5.52, 5.48 | 1.03 | 1.10 |
| regional p90 | 5.41, 5.35, 5.35 | 5.57, 5.46, 5.59 | 1.04 | 1.15 |
| a later global p10 | | 0.21, 0.18, 0.24 | 0.04 | 0.04 |

It was not run on separate machines. In the simulation, with one node of six killed at 48 different moments, a precomputing request read 1.10 times its input
and took 31.9 s. Undeclared it read 1.12 times, and took 33.1 s.

Beside a fill of 45 years, a two-year request that uses no statistics took 6.6 s against 6.2 alone, on the simulation's shared store. On its older `SaturatedObjects`
the first job to end took 151 s, against 30 alone. That model ignores the request window, which is probably why, but we did not confirm it.

We guessed that sorting a column beats quickselect from 24 queries on. With AVX-512 it does not: 6, 12 and 23 selections took 0.96, 1.41 and 1.95 s of CPU time, and a sort for
24 or 46 took 2.63 and 2.84. The lines cross near 40, so the default set's 46 queries gain about a tenth.

## Space and permissions

- Each declaration has a space of its own in the cache, named by the leading bits of its keys. So results and statistics never evict each other, and a listing shows whose each is.
  An archive's statistics are millions of files, so each year records its size, and a new coordinator lists only the folders.
- Only the operator's jobs follow links, so statistics record whether theirs could. Those that could serve only the operator. A fill reads an allowed archive as a user would.
- Declarations are numbered lists, created by put-if-absent. An overwritten record could be undone by a coordinator that wakes from a pause.

## What the tests found

The fault tests of shared scans were carried over with their limits. The first version failed them in these ways:

- After a failover, waiting jobs did not know of the adopted attempt, and read alone. An adopted attempt is now described again.
- On a store that damages what it is given, each waiting job in turn precomputed in vain: 4.5 reads where 4.1 are allowed. Statistics that are rejected before they have
  served anybody now pause their declaration.
- An attempt that kept losing leaders used up its job's retries, though precomputing might have been the cause. It is now given up after three.

Two more came from reading those tests and the code. Cancelling the first job threw its reads away, so the attempt now outlives it while another job waits.
And cache writes had one try of a second, so that one slow file of 63,800 could have cost a year. Those of statistics are now retried.

Our first test of a lost node compared the extra seconds at three moments on four seeds, and failed with 2.6 against 2.1. Most of that was which node the seed chose. It now
compares whole waits and reads over 48.

## Not done

- A request by month, over several years as a whole, or for a rechunk reads whole years, but does not precompute. Its task has other groups than the statistics.
- A long job that precomputes can push popular years out of a space that is smaller than the archive needs.
- The coordinator remembers about a thousand descriptions of statistics. An archive that is also chunked in space can have more, and the rest are computed again.
