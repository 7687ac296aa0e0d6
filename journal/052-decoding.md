# 052: Faster decoding of Blosc and zstd, by reusing buffers

Subsystem: The shuffle, and its speed

## The problem

On compressed archives the main job took 3 to 13 times as long as the uncompressed time plus bare decoding. The CPU time was only
two to five times that of uncompressed input, so the cores were mostly waiting. They waited for the kernel's lock on the address space.
A node tells glibc to map every block over 256 KiB afresh and to give it back when it is freed, so that its memory budget holds.
Blosc, zstd and the shuffle filter each allocated such blocks for every chunk, and every one was faulted in page by page.

## Options

| | What | Commit |
|---|---|---|
| A | Raise the allocator's threshold as far as the budget's headroom allows: 256 KiB to 4 MiB, by memory and threads. | cb9b65a |
| B | A, and allocate nothing for a chunk: reserved buffers, reused contexts, libdeflate, a vectorised unshuffle, and Blosc's blocks taken apart by us. | 8f54408 |

CPU seconds for 6.3 GB on a busy machine, three runs each. With 60cf308, Blosc and deflate took 1.5 million page faults; A and B take under 0.1 million.

| | 60cf308 | A | B |
|---|---|---|---|
| Blosc lz4 | 18.6, 16.7, 17.0 | 9.9, 9.9, 10.4 | 9.3, 9.4, 8.3 |
| zstd | 14.8, 14.4, 14.1 | 13.9, 15.4, 15.0 | 13.5, 13.7, 13.4 |
| shuffle and deflate | 29.9, 29.6, 29.7 | 21.2, 20.2, 20.5 | 10.8, 10.6, 10.0 |

So with these chunks of 360 KB, the allocator is nearly all of Blosc's gain, and half of deflate's.

A helps only chunks below the threshold, and small nodes not at all. B does not depend on the allocator. We kept both, since codecs
that still go through a library's own allocation (bit shuffle, blosclz, snappy, numcodecs' filters) gain from A.

In B a Blosc block is unshuffled while it is still in the processor's cache, and only the blocks that a region needs are decoded.
A file is read just before it is decoded, by the same thread, for the same reason.

## Measured

Two years of 300 x 600 (12.6 GB decoded) on 16 cores of a quiet machine, three rounds in turn, every answer equal to NumPy's. Seconds.
Each figure for B is the median of three runs. The third round had a busy host.

| Input | 60cf308 | B (c9539fc) | Decoding alone | B, over uncompressed plus decoding; 1.15 allowed |
|---|---|---|---|---|
| uncompressed | 1.48, 1.38, 1.63 | 1.77, 1.73, 2.05 | | |
| Blosc lz4 | 12.6, 12.1, 14.2 | 1.93, 1.99, 2.36 | 0.46 | 0.86, 0.92, 0.94 |
| zstd | 10.4, 10.3, 13.3 | 3.01, 3.22, 3.71 | 1.38 | 0.95, 1.03, 1.16 |
| shuffle and deflate | 28.7, 24.4, 24.7 | 2.36, 2.33, 2.56 | 0.70 | 0.96, 0.96, 0.91 |
| int16 | 1.33, 1.16, 1.18 | 1.23, 1.29, 1.42 | | |
| int16, deflate | 4.66, 3.22, 4.54 | 1.73, 1.55, 1.95 | 0.36 | 1.09, 0.97, 1.02 |

Uncompressed input seems 20 to 26% slower there, which is not allowed. **That did not repeat.** In that series the builds took turns only
loosely. On another quiet machine, with twelve runs each and the build changed between runs (A, B, C, C, B, A):

| Commit | Median, s | Range, s | CPU s |
|---|---|---|---|
| 60cf308 | 1.635 | 1.54 to 1.68 | 20.8 |
| c9539fc | 1.590 | 1.53 to 1.73 | 20.7 |
| 1410c94 | 1.540 | 1.45 to 1.64 | 20.2 |

We did not find why the first series differed. Its ratios had that slow time in their denominator, so they were measured again, at 1410c94:

| Input | Seconds | Decoding alone, s | Over uncompressed plus decoding; 1.15 allowed |
|---|---|---|---|
| uncompressed | 1.40, 1.56, 1.45 | | |
| Blosc lz4 | 1.51, 1.62, 1.62 | 0.38 | **0.89** |
| zstd | 2.31, 2.49, 2.59 | 1.10 | **0.98** |
| shuffle and deflate | 1.77, 1.84, 1.94 | 0.67 | **0.87** |
| int16 | 1.09, 1.03, 1.00 | | |
| int16, deflate | 1.34, 1.28, 1.28 | 0.33 | **0.94** |

**The aim of ten times Dask is met only for packed int16** (11.8 times; that came from a slow sort in the peer, and [journal 109](109-the-table-again.md) corrects it to 5.7). With the zarrs pipeline, which saves Dask 14 to 33% of its time, the ratio is 5.9 for
Blosc, 6.2 for deflate and 4.1 for zstd. Ten times would be 1.1 to 1.3 s, which is less than uncompressed input takes. [docs/speed.md](1507-measurements-of-earlier-releases.md) has those runs.

## Not built

Filtering each block while it is in the cache. Most ratios are already below 1, since fewer bytes are copied from the kernel, and
it would tie the decoder to the exchange.

## Safety

No allocation follows from what a chunk claims. The fuzz targets hold each decoder to the memory that it announces, compare a
partial decoding with the whole, and compare our Blosc decoder with the C library's.
Each ran for ten minutes with AddressSanitizer, and none found a failure: 2,382,088 inputs for Blosc, 1,153,367 for chunks, 409,153 for
chains of codecs and 136,264 for shard indexes.
