# 4112: The local cache keeps a region's part

Subsystem: Caches and reuse

**Problem.** The local cache keeps whole chunks. The first version of [4110](4110-fetching-only-the-parts-of-a-chunk.md) therefore fetched a chunk whole whenever the cache wanted it. On a cluster with free cache space, a region then gained nothing from parts.

These costs are calculated, for a country in ERA5's Blosc chunks, in globes. No option was run on the busy day.

| Option | A first region | It again | Another region |
|---|---|---|---|
| Fetch whole chunks for the cache | 1 | 0 | 0 |
| Cache no parts | 1/8 | 1/8 | 1/8 |
| Keep the decoded pieces, and fetch all at the first miss | 1/8 | 0 | 1 |
| **Keep the fetched part under a key of its own** | 1/8 | 0 | 1/8 |

I chose the last, since no request then waits for more bytes than it needs. A globe still fills the cache for every region. It loses if more than eight different regions read a year that no globe reads, and a second region is slower than in 0.8.0, which served it from the cache.

A chunk of up to 1 MiB is still fetched whole for the cache, unless the job is long. To compare the first option, raise `SMALL_CHUNK_BYTES`.

A part is looked up only after the whole chunk has missed. It does not count when the scheduler asks which chunks are cached. A part of uncompressed Zarr lies scattered among stale bytes, and is not kept.
