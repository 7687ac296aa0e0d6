# 4110: Fetching only the parts of a chunk

Subsystem: Zarr, codecs and CF conventions

Builds the first layer of [4100](4100-the-design-of-parts-and-stripes.md). [4111](4111-the-inner-chunks-of-a-shard-come-together.md) has shards, and [4112](4112-the-local-cache-keeps-a-regions-part.md) the local cache.

**Problem.** Every chunk was fetched whole. For a tenth of ERA5's rows, or one level of 37, the store served all the bytes, in every format but shards.

## What was built

What is wanted is a list of ranges for each axis, and reaches the fetch. `chunk_parts` turns it into runs in stored order, the codecs turn those into byte ranges, and one function merges them. Zarr, NetCDF, GRIB, Icechunk and Kerchunk all pass through it. It replaced `narrow`, `ChunkResolver`, and three ways of opening a chunk.

| Decision | Instead of | Why |
|---|---|---|
| Fetched bytes are a *record*, with a trailer that lists their ranges | A buffer with each range at its own offset | A stripe of a 1 GB chunk has no room for that. A decoder also cannot take a byte that was not fetched, and formulas and the cache pass records on unchanged. |
| The decoder *pulls* bytes run by run, and unshuffles only those | Decoding blocks and scattering them | It needs no second block of scratch space, and an element may straddle two blocks. |
| Parts that do not fit are read in halves, on the decoding thread | Failing, or reserving for the worst case | The planner's size of a block is a guess. A wrong one now costs time. A block is still refused only where it was before: over 2 MiB and over its metadata. |
| A lone block gets a header of its own for the C library | Reading `blosclz` and the bit shuffle whole | The metadata need not name a chunk's compressor, so a clipped input must cope with any. |
| The next request goes by the last chunk's size and blocks | A fixed ratio | A mask that shrinks a hundredfold would take two requests for nothing. So would CCSDS in GRIB. |
| Any lasting error in a range leads to one whole read | Telling the errors apart | A web server without ranges served chunks before, and still does. Real damage fails the whole read too, with the usual message. |
| A recent chunk is read whole. If it is clipped, its version hashes its head and the parts behind the whole input | Hashing the whole chunk for each stripe | 32 stripes would hash each file 32 times, and files in `/dev/shm` are always recent. |

A request to a store counts as 256 KiB, and one more read of an open file as 16 KiB. The first lies between the 224 KB at which ranges were three to five times slower than whole chunks, and the 400 KB of the benchmark's store. Neither was tuned.

## Measured

The share of the stored bytes that an S3 emulator served, for 72 of 721 rows or one of 37 levels:

| | Plain Zarr | Blosc | One level | Classic NetCDF | Contiguous NetCDF | Simple GRIB |
|---|---|---|---|---|---|---|
| 0.8.0 | 1 | 1 | 1 | 1 | 1 | 1 |
| Now | 0.10 | 0.13 (one block of eight) | 0.03 | 0.10 | 0.10 | 0.10 |

`bench.stores.parts`: a p90 on two nodes, in seconds, with optimised builds in turn. Nodes and store shared four cores of a loaded machine. The new build has the day's other changes too. Requests take 30 ms. The *slow* store gives 200 MB/s and 500 requests a second, and the *wide* one has no such limits.

| Case | 0.8.0 | Now | MB served | Requests a step |
|---|---|---|---|---|
| A country, slow | 5.36, 5.07, 5.16 | 2.38, 2.58, 2.39 | 905 to 114 | 1 to 2.3, with those refused |
| One level of 37, slow | 4.96, 4.95, 5.24 | 0.94, 0.85, 0.90 | 835 to 26 | 13 to 5 |
| A country, uncompressed, slow (one run, unoptimised) | 5.51 | 1.07 | 997 to 43 | 1 to 1.5 |
| The globe, slow | 5.37, 5.66, 5.41 | 5.45, 5.59, 5.40 | 905 | 1 |
| A country, wide | 1.33, 1.13, 1.12 | 1.02, 1.42, 0.92 | 905 to 114 | 1 to 2 |
| Seven tenths of the rows, wide | 2.53, 1.94, 2.02 | 2.04, 2.36, 2.49 | 905 to 685 | 1 to 2 |
| A country in chunks of 260 KB, slow | 4.02, 1.99, 2.10 | 4.75, 4.34, 3.96 | 62 | 1.2 to 1.3 |
| The globe from files | 1.96, 1.52, 1.52 | 1.50, 1.47, 1.34 | | |
| A country from files | 0.22, 0.26, 0.24 | 0.23, 0.23, 0.24 | | |

Seven tenths of the rows saved a quarter of the bytes, and lost a fifth in time, since the ranges must wait for the head. So the head now counts as two requests, and six blocks of eight are read whole. That was calculated, and not timed again.

The small chunks are twice as slow, though they are fetched whole, as before. The store refuses a quarter of their requests, so I suspect the new handling of refusals. I did not confirm that.

## Not done

- **Tables are not kept,** though 4100 planned it. A chunk is read once by an attempt, on any node, so a table would seldom be found again. A stripe's range is megabytes beside it.
- So a region of a Blosc chunk takes two requests. On a store of 500 requests a second and 200 MB/s, that limits the gain for ERA5's chunks to 2.4.
- `plan` counts parts of at least 512 KiB, all of a GRIB field, and no requests.

## Wrong guesses

- I meant to declare GRIB's parts to the planner. But each field has its own packing, and the index does not record it.
- A view first passed on only its own cells when the local cache asked for all. An uncompressed chunk would then have been cached with another chunk's numbers in its gaps. A fetch now says whether it brought a part, and only a whole one is divided.
