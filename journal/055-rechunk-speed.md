# 055: A rechunk's time and memory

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

## The choice

A tile is assembled in bands of 1 or 2 MiB, straight into the compressor, and its file is written in parts while the next are
made ([056](056-streamed-tiles.md)). The bytes are the same.
