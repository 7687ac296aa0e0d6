# 1462: A region reads only its pieces from the local cache

Subsystem: Caches and reuse

Status: partly superseded by [1980](1980-a-denser-local-cache.md)

Supersedes the form of a record in [069](069-the-local-cache.md).

**The problem.** A box of 1% of the cells moved, checked and decoded every cached chunk whole: 957 MB for 12 MB of values.

| Option | |
|---|---|
| Keep the rechunk | Not built. Quantiles and means never bring a whole tile together, so a cold job would have to send everything. A tile would depend on 8,760 versions, and a lost node would cost the whole year's reading. |
| The home encodes the pieces | Not built. It would decode a second time, with the source's codecs and a job's memory. |
| Encode at the second use, or for regions only | Not built. The first region would cost as much as the globe, and a chunk would have two forms. |
| Pieces without compression | Not built. 1,246 MB for 820 here, and far more for rain. |
| **The reader that has decoded a wanted chunk divides it, with a byte shuffle and LZ4** | Chosen. |

A chunk is halved until a piece has at most 3,072 elements, or there are 1,024 or more. A record has an index, and a checksum for each piece that covers key, version and number.
The home seeks to the runs that are asked for. Versions and access are checked as before. Pieces are encoded into the buffer of the stored bytes, which now has room for them.

**Measured** at 64e02621b against 0be977887: a p90 of 300 hours of 721 x 1440 float32 from files, on two nodes of two threads, on four cores of a busy machine. The box is 72 x 144.
Processor seconds of the nodes, in three alternating runs:

| | zstd, before | zstd, pieces | Blosc, before | Blosc, pieces |
|---|---|---|---|---|
| Box, warm | 1.71, 1.91, 1.54 | 0.34, 0.31, 0.28 | 0.67, 0.78, 0.85 | 0.27, 0.27, 0.27 |
| Globe, warm | 5.2, 5.8, 4.7 | 5.5, 5.9, 5.0 | 5.5, 5.1, 4.7 | 4.5, 5.2, 5.6 |
| Globe, cold | 10.6, 8.3, 6.5 | 9.6, 10.5, 7.5 | 6.3, 5.6, 6.0 | 7.6, 7.8, 8.2 |
| Box, cold | 2.4, 2.6, 3.0 | 3.6, 3.6, 3.8 | 1.4, 1.2, 1.4 | 3.3, 3.1, 3.5 |
| MB that the warm box moved | 957 | 19 | 781 | 19 |
| MB in the cache | 957 | 820 | 781 | 820 |

So the box takes an 18th to a 19th of the warm globe, just short of the twentieth that was wanted, and a 30th of the cold one. In a profile LZ4 was 4% of the box's time, and the kernel 46%, about half of it changing threads.
That is a cost for each round, so larger chunks should do better. A round of hits has since lost one such change, which was not timed. On S3 each hit also costs a request for one byte. That was not timed either, nor was a day of traffic.

**It costs** a cold job 0.8 to 1.6 core-seconds for each decoded GB that enters the cache. The guess that LZ4 would make a warm globe of zstd cheaper did not show above the noise.
Sources that compress far better than LZ4, such as GRIB, will take more space.

**Keys.** The cache now holds decoded values, so a key must cover how they were decoded. A NetCDF file is unpacked differently if its valid range is applied, so that goes into its key.
Selections with gaps, such as stations, had records of their own. They now share the array's, and read the pieces of their bounding box.

**Left as they were.** An uncompressed chunk is fetched into place, so its pieces are plain bands of rows: a tenth for this box. A formula caches the stored bytes of its boxes in one piece, under keys of its own.
