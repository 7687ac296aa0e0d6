# 1980: The local cache stores differences, and so holds half as much again

Subsystem: Caches and reuse

Supersedes the compression of [1462](1462-regions-from-pieces-in-the-local-cache.md), and corrects the bound of [1821](1821-the-order-of-a-burst.md).

**Problem.** The queue model bounds the order of the store's work, and takes its amount as given. But the amount depends on the cache.
Over seeds 50 to 61, shortest first gives a mean p95 of 3.27 with a quarter of the archive cached, 2.04 with 40%, and 1.87 with all of it. The benchmark fixes the disk's bytes, and not the years.
Those bytes held only 23.5% of the years, since a byte shuffle with LZ4 was no denser than the source, and files take whole blocks.

The share of the decoded size, for pieces of the benchmarks' float32 fields, which lie on 65,536 levels. None is real data. Speeds are from one core of a busy machine, and are rough.

| | An hour of 721 x 1440 | Around zero | With noise | Like rain | A day of 18 x 36 | GB/s in, out |
|---|---|---|---|---|---|---|
| Byte shuffle, LZ4 (before) | 0.50 | 0.51 | 0.59 | 0.27 | 0.67 | 1.0, 2.9 |
| Pcodec, level 4, from Python | 0.28 | 0.29 | 0.49 | 0.21 | 0.43 | 0.1 in |
| Differences in base -2, byte shuffle, LZ4 | 0.44 | 0.46 | 0.52 | 0.26 | 0.66 | 0.8, 1.7 |
| The same, with one bit transposition of the whole block | 0.30 | 0.34 | 0.52 | 0.34 | 0.47 | 1.3, 1.8 |
| **The same, with the usual bit shuffle** | 0.29 | 0.31 | 0.52 | 0.28 | 0.46 | 0.7, 1.6 |

Pcodec would have cost a cold job ten core-seconds a gigabyte. The faster transposition mixes distant cells, and so loses on rain and coasts.
Zigzag coding needs a separate shift for quantised values, since it fills their low bits. Base -2 does not.

**It gains** 1.5 times the years in the benchmark (37% of the archive, calculated), and 1.7 times on the hourly field. Alone, on seed 51, it moved the p95 only from 4.82 to 4.67, and the long jobs' years from 142 to 197.
We had expected far more. The slow requests of that day asked for years that nobody had read, and [1982](1982-what-a-burst-waits-for.md) has the rest.

**It costs** about 0.4 core-seconds for each gigabyte that enters the cache, and 0.3 for each that leaves it. Fewer bytes are sent and checksummed. Noisy data and rain gain little or nothing.

## A box of 1%

`bench.sharing.region` on four quiet cores: the box took 0.19 to 0.27 core-seconds, and the globe 3.5 to 4.1. That is a 17th, where a 20th is wanted, and nothing comes from the store.
It was a 15th, but the change is within the noise, and in part the globe's dearer decoding. The box's pieces are 2% of the bytes, so about two thirds of its time is not data: it is the cost of a job and of each round, whose profile is flat (1821).
Both attempts, pieces and then denser pieces, lower only the other third. We did not try larger rounds for a region, which is what is left.
