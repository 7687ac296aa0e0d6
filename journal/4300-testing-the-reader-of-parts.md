# 4300: Testing the reader of parts

Subsystem: Zarr, codecs and CF conventions

A second person tested [4110](4110-fetching-only-the-parts-of-a-chunk.md). The fear was a plausible number from bytes that were never fetched. None was found. What was found was time, memory and one message.

## What was tried

- **Values,** beside xarray: 60 random layouts (Zarr 2 and 3, shards, zip, Icechunk, four kinds of NetCDF, GRIB), with random Blosc settings, shuffled blocks, transposes, byte orders and filters. 23 kinds of request with random selections, from files, a web server and an S3 emulator, in memory and on clusters with and without the local cache. About 1,400 results were compared, half of them after the changes below. Only `interp` on GRIB differed, in the fourth digit and as in 0.8.0, where it was looked at; with equal labels on both sides that ended. Both Kerchunk layouts lost a variable as they were made, so that format was hardly tried.
- **Lost nodes:** 47 jobs on three nodes, of which 36 lost one while it read. All were right.
- **Updates** after a correction inside and outside the region, and **recent files,** also clipped. All were right.
- **Damage:** 17 kinds of damaged Blosc chunk and 6 wrong lengths of plain ones, clipped or not, from files and the web.
- **Twelve odd web servers,** and **processor time** for 25 selections.

## Short runs took up to nine times as long

The decoder pulled each run of wanted elements by itself, and a run costs about 40 ns. The benchmarks had only boxes on maps in C order. The table has a node's core-seconds for a maximum over 1 GB of files, the lower of two runs, with optimised builds side by side on a loaded machine.

| Selection | 0.8.0, two sets | With parts | Now |
|---|---|---|---|
| Every second column, chunks of 1000 x 50 x 50 | 0.64, 0.73 | 5.67 | 0.78 |
| The same, uncompressed | 0.41, 0.44 | 1.52 | 0.39 |
| Every twelfth column of maps | 0.44, 0.53 | 1.42 | 0.53 |
| One of four members, on the last axis | 0.61, 0.73 | 3.39 | 0.65 |
| Three of four, uncompressed | 1.42, 1.37 | 2.22 | 1.66 |
| F order, four steps a chunk, all rows but two | 1.46, 1.42 | 6.78 | 1.42 |
| F order, every second step | 1.56, 1.37 | 8.43 | 1.51 |
| F order, 40 rows | 0.98, 1.11 | 0.67 | 0.50 |
| F order, eight steps a chunk (clipped), the globe | 1.74 | not run | 1.71 |
| The bit shuffle, all columns but two | 0.67, 0.74 | 0.99 | 0.71 |

Three changes were made together, and not timed apart:

1. A gap of up to 128 elements belongs to its run. The check for default fill values still uses exact runs, since it must not look at what is not wanted.
2. Short axes that are stored first form a *group*, which a run repeats. So a transposed chunk has long runs too.
3. A chunk that came whole, and of which over half is wanted, is decoded whole as in 0.8.0.

I first meant only to read a chunk whole when it has too many runs. But a clipped input has no room for that, and one member of one country would have lost its parts.

## A collapsed request window

4110 saw small chunks take twice as long on a store with a rate limit, and suspected the handling of refusals ([4201](4201-refusals-that-come-at-any-rate.md)). The store's log confirmed it. In five of nine runs a burst of refusals cut a node's window to one or two requests. It then grew by 2% a round trip, and the store served 30 to 60 of its 500 requests a second, and refused none. Those jobs took 4.1 to 4.8 s, and 0.8.0 took 2.0 to 2.4 s in all nine.

Growing by one for each round trip at all times would have a tenth of a small window's requests refused again. So the window does that only while it has under half of its size before the last series of cuts. The unit tests' model of a limit still holds its bounds. [4360](4360-a-refused-reads-pause-is-no-queue.md) then found why it collapsed, and replaced this.

## Smaller finds

- A store answers a range past an object's end with status 416. An empty or truncated chunk was therefore retried for 15 s, and reported as a store that cannot be reached. The span is now empty, as with a file, and the chunk is called truncated.
- A view reserved 4 KiB for the list of what is wanted of each chunk, where it had reserved 256 bytes. A box of a thousand tiny chunks no longer fitted a small node, as two seeds of the simulation showed. A view now fetches chunks under 64 KiB whole.

## Not mended

A web server that ignores `Range`, or answers it with 403 or 501, gets whole requests instead. But a region fails where whole chunks would do if the server answers a range with 400 or 416, leaves the size out of `Content-Range`, or gives ranges another `ETag` than the whole. I know no such server. The job fails, and commits nothing.
