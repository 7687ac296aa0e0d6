# 157: A second CPU profile, after a slowdown of 3 to 10%

Subsystem: The shuffle, and its speed

Kind: measurement

## The problem

[116](116-pruning.md) found the p90 2.7% and the median and the rechunk 4.9% slower on one node than at 238e92f. On 16 VMs they were 3 to 10% slower than at 60cf308.

## Profiles

On one quiet VM of eight AMD EPYC cores, with `-C symbol-mangling-version=v0`. Shares of the busy time:

| | One node, zstd input: p90 | median | Eight nodes, synthetic: p90 |
|---|---|---|---|
| Decoding or making the input | over 42% | over 38% | 6% |
| Clearing fresh pages | 10% | 10% | 7% |
| The filter | 7% | 8% | 16% |
| Putting keys into columns | 7% | 9% | 11% |
| Quickselect | 2% | 3% | 6% |
| Bit-packing and the bitmaps' codes | | | 11% |

A rechunk is about 70% zstd, on a busy Xeon. Its stream of compressed bytes must not change, so we left it alone.

## What we tried

| | |
|---|---|
| The bitmaps' code counts bits without an iterator, which was not inlined and so had no `popcnt`; it no longer calls `memcpy` for each group | Kept (80e2876b). The first was 2% of the eight nodes' time, in an incremental build. |
| Spans whose bits are all equal are counted in one step | Kept. Counting idle rows fell from 2.6 to 1.4% of the samples. |
| Sparse miniblocks are packed with vectors; the filter's loop has fewer bounds checks | Kept. Neither was timed alone. |
| Pruned blocks stay uncompressed while memory is ample | **Wrong guess.** Bit-packing fell by at most 2% of the samples, and clearing pages rose by 4%. |
| On one node: more bounds, or batches of 2 MiB | 5 to 14% more CPU time. |
| On one node: an upper bound for the p90, prefetching 20 rows ahead, slabs of 640 cells | No change beyond the noise. |
| On eight nodes: fewer bounds | 1 to 3% less CPU time, for 6% more bytes. Loopback charges little for those, so it was left. |

## Measured

CPU seconds on that VM, in turns: medians and ranges. "Now" has the engine's changes of 80e2876b, on an earlier base.

| One node, 6.3 GB stored with zstd, five runs, answers checked | 238e92f | Now | Wall time |
|---|---|---|---|
| p90 | 18.0 (17.2 to 18.2) | 18.5 (17.1 to 18.7) | +5% |
| median | 19.6 (18.7 to 20.1) | 19.7 (19.3 to 20.0) | 0% |
| rechunk | 52.4 (49.8 to 64.5) | 50.6 (49.1 to 52.2) | -5% |

An earlier series of seven runs had 106df53f at 17.0 s for the p90, equal to 238e92f, and at 17.8 s for the median, against 18.9.
**So neither a loss nor a gain is shown on one node.**

| Eight nodes on loopback, 19 GB, three runs, equal bytes | 60cf308 | 56d4b712 | Now |
|---|---|---|---|
| p90, new processes; later | 31.9; 29.0 | 28.7; 29.0 | 28.3; 28.2 |
| median | 37.3; 32.8 | 37.0; 35.1 | 36.4; 33.2 |

56d4b712 was an incremental build, and the others were not, which may explain its part of the difference. Compare only builds of one kind.
Separate machines were not measured.

## What is left

Quickselect finds exact ranks for bounds that are then rounded. Bisection on counts would need no exact rank, and we estimate that it saves 3% on eight nodes.
