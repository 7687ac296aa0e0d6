# 4100: The design of parts and stripes

Subsystem: The shuffle, and its speed

This was written before the code. The entries from 4110 on say what was built, and where it differs.

## The problem

A reader fetches every chunk whole. A country costs 4 to 16 times the bytes that it needs, and a place in NetCDF 722 times. A year of large chunks is one sub-shuffle, so its gang is as wide as the cluster, and 255 small nodes spend five times the cycles of 16.

These are two problems. The first concerns every archive, and needs nothing of the planner. The second concerns only chunks of tens of megabytes or more. So there are two layers, and the first works without the second.

```text
   planner    Input { index, region }   the stored chunk, or its rows in one stripe     decides memory and gangs
   reader     wanted                    the cells of that input that some tile needs    decides bytes and requests
   encoding   byte ranges for wanted    Blosc blocks, plain rows, packed GRIB values    knows nothing of stores
   fetcher    merged, of one version    one model of what a request and a byte cost     knows nothing of encodings
```

## Parts: what a reader fetches

1. `Source::fetch` is told what is wanted, as `read` is today. Wanted cells are a few regions, so that a box across the meridian and a list of places are not their hull. Formulas, views and concatenations pass them on.
2. A codec pipeline says whether it has parts. It has if it is plain bytes, Blosc, or simply packed GRIB, behind any elementwise filters and transpositions. A checksum over the chunk, or any other codec, means that it has none. Whatever is not known to have parts is read whole.
3. A chunk with parts is read in at most two rounds: its table, if it has one, and then its ranges. The second round names the version of the first. If that has gone, the chunk is read again from its table, so a chunk never mixes versions.
4. One function merges ranges. A gap is fetched if its bytes cost less than a request. The same comparison decides to read the whole chunk in one request, and to merge the inner chunks of a shard. Files have another price for a request, and the same function.
5. Tables and indexes are kept on each node by object and version, within a number of bytes.
6. A table is untrusted. A block ends at the next greater offset, and every length is checked against the room that was reserved.

Neither the plan, a task's key, nor a result changes. So old caches and updates stay valid, and the layer can be compared with 0.8.0 byte for byte.

**Bytes that were not fetched must never be read as values.** A pooled buffer holds another chunk's plausible numbers. So the tests fill what is not wanted with poison, and the local cache stores only pieces that were decoded.

## Stripes: what the planner cuts

1. A variable declares the size of its smallest part. The catalog keeps reporting the stored grid, which also decides default result chunks and the record of absent chunks.
2. An input is a stored chunk, clipped along one axis to its sub-shuffle's footprint. It keeps its index and its version. A source that declares parts returns exactly the elements of the clipped region, in memory that is proportional to it. This is today's `narrow`, made general.
3. Stripes are cut between rows of tiles, along the slowest axis of the stored chunk that the stage keeps. A cut is charged one part, not one chunk. A stripe holds at least 8 MiB of each chunk, decoded, since ranges of 224 KB were three to five times slower than whole chunks. A slice of time has at most 32 to 64. ERA5's chunks of 4 MB are therefore never striped.
4. The cut follows from the request and the source alone (invariant 3). A gang has one to four nodes when a job has many sub-shuffles.
5. Each stripe seals its own versions. The final check compares all manifests with one listing, so a chunk that is replaced between two stripes fails the job, and an update then redoes only the stale stripes.

## Reuse

Cached results are matched by stored chunks and cells, not by equal inputs. A request on a declared archive is widened to whole rows, which it fetches anyway, and then outwards to bands that are counted from row 0. Whether it should be widened to the globe instead is decided on the busy day.

## Rejected

| Option | Why not |
|---|---|
| The catalog reports blocks as a finer grid | Blocks do not end at rows, and the planner reads no data. Results' default chunks would change. |
| One stripe for each machine | 4.5 million requests for two years, and the job waits for its slowest machine. |
| Clip every input, also small ones | It changes every task's key and every sizing, and saves no byte over the first layer. |
| Guess a chunk's table from its neighbour's | A Blosc block does not say which one it is, so a wrong guess gives plausible numbers. |
