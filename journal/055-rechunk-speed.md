# 055: A rechunk's time and memory

Subsystem: The shuffle, and its speed

## The problem

A plain rechunk was 3.1 times as fast as Dask, where 5 is wanted, and held as much memory as Dask, where half is wanted
([019](019-one-machine.md)). Those figures came from uncompressed input.

The job here is two years of 300 x 600 realistic fields (12.6 GB), stored with zstd (6.9 GB), rechunked to tiles of a year by
75 x 75 with zstd:1 (8.1 GB). Input and output are in a RAM file system.

## The profile (53f8844)

One node on 8 cores of a **busy** machine, 113 CPU s in all:

| | Share |
|---|---|
| compressing the result | 42% |
| the kernel clearing fresh pages, for the node (14%) and for the output files (9%) | 24% |
| decompressing the input | 13% |
| bit-packing, unpacking and counting | 3% |
| copies in the node | 2% |

**Wrong guess:** that copies in assembling and encoding mattered. The cost of assembling was the fresh memory: a whole chunk of
197 MB for each tile that was being compressed or written.

## Designs

One year, on the same busy cores, two runs each. Wall times there differ by a factor of two, so these are CPU seconds. All gave
the same bytes.

| | User | System | Peak, GB |
|---|---|---|---|
| the whole chunk, compressed where it lies, then written (as before) | 37.3, 38.6 | 18.3, 19.8 | 5.1, 5.3 |
| the whole chunk, with its file written in parts | 38.7, 40.3 | 16.2, 15.8 | 6.5, 6.5 |
| bands of 16 MiB, and parts | 38.5, 38.7 | 7.2, 5.6 | 3.3, 3.3 |
| **bands of four blocks (about 2 MiB), and three parts in flight** | 40.7, 41.1 | 10.8, 7.1 | 3.0, 3.0 |
| the same, one part in flight | 39.7, 38.6 | 10.0, 7.1 | 3.0, 3.0 |
| bands of one block | 41.4, 40.6 | 7.5, 7.9 | 3.0, 3.0 |
| the choice, under `--memory 256MiB`, which was refused before (one run) | 38.9 | 10.8 | 0.25 |

What is left is the year itself, bit-packed: 2.6 GB. Compressing blocks as they arrive would save that and the 3% for
bit-packing, but needs an open compressor and an open upload for every tile. It was not built.

## On an idle machine

`bench/one_machine.py --jobs rechunk --formats zstd`, 16 cores, in turn, every answer checked. Two machines, every run.

| | Seconds | CPU s | GB |
|---|---|---|---|
| **First machine** | | | |
| before (53f8844) | 6.88, 7.18, 6.69 | 97 to 103 | 7.8 to 8.0 |
| streamed | 7.76, 7.74, 7.35 | 108 to 114 | 3.2 |
| Dask P2P | 16.15, 14.77, 15.26 | 206 to 224 | 9.7 to 10.3 |
| Dask P2P with zarrs | 12.79, 13.37, 13.47 | 174 to 183 | 11.5 to 12.0 |
| **Second machine,** a later commit; every other run under `perf` | | | |
| before | 7.81, 8.11, 7.57, 6.69, 6.82, 6.59 | 94 to 113 | 7.4 to 8.0 |
| streamed | 8.19, 7.42, 6.23, 6.76, 6.93, 7.11 | 91 to 120 | 3.2 |
| not streamed, by a setting | 7.70, 6.62, 6.16 | 88 to 112 | 7.8 |
| bands of 16 MiB | 7.46, 7.04, 5.90 | 86 to 110 | 3.7 |
| one stream for each permit, two parts each | 7.21, 7.33, 6.56 | 94 to 106 | 3.3 to 3.4 |

**Memory: met.** 27% of the faster Dask's, and 32% of the other's.

**Time: missed.** It is 1.7 times as fast as the faster Dask, and streaming gained no time. On the first machine it was 12% slower
in medians, and slower in every run. On the second the runs overlap, and its profiles show no new cost. The cause of the first
difference was not found. **Wrong guess:** that the busy machine's 24% for fresh pages would be saved. On the idle ones they cost little.

## Why five times is out of reach with these bytes

In the last profile, zstd took 58 of 101 CPU s to compress and 15 to decompress. That alone is 4.6 s on 16 cores, or 2.9 times
Dask. Five times would be 2.7 s. Dask calls the same library, and on these fields level 1 finds many short matches.

Ways to compress one tile of these fields, on one busy core, best of four:

| | MB/s | Size |
|---|---|---|
| level 1, as a stream (now) | 360 | 62.6% |
| level 1, in one call | 412 | 62.6% |
| level 1, in frames of 128 KiB | 396 | 61.5% |
| level -1 | 436 | 85.8% |
| level 1 with a hash table of 2^10 entries | 903 | 65.4% |
| frames of 1 MiB, with almost no search for matches | 1005 | 65.4% |

Compiling zstd with `-O2` or for x86-64-v3 made no clear difference. The small hash table would save about a third of the job's
processor time, for files that are 4% larger here. It was not adopted: it changes the bytes of results, it was tried on one kind
of field, and Dask would then no longer be doing the same work. It would not reach five times either.

## The choice

A tile is assembled in bands, straight into the compressor, and its file is written in parts while the next are made
([056](056-streamed-tiles.md)). That is for its memory. The bytes are the same.
