# 4310: What a tester found in stripes and in shared checks of access

Subsystem: Caches and reuse

A second person tried the work of [4130](4130-stripes.md) to [4134](4134-a-copy-in-series.md), and of [4220](4220-one-object-answers-for-an-archive.md). No wrong number came of it. It found one leak and three refusals of sound updates.

## How

Real stripes need chunks of 16 MiB, which makes each trial slow. A build that was never committed gave stripes of 16 or 256 bytes to sources whose path held a certain word, and zarr's default compressor was patched to Blosc or none. So the existing random programs ran in stripes, and one scenario could run striped and whole, side by side.

| Trial | Size | Outcome |
|---|---|---|
| Random programs beside xarray | 40 seeds of 12 | Equal |
| Sequences of regions on a cache, with and without a declaration or a local cache: both conventions of longitude, descending axes, three orders of axes, corrections in between | 18 seeds of 12 | xarray's values, and the bytes of a cold run |
| Bursts of overlapping regions, one of them cancelled | 6 seeds of 14 | Equal |
| Appends, corrections, gaps and lost chunks, then an update, striped and whole; half begun by 0.8.0 | 20 seeds of 6, and 20 after the fix | Find 2 |
| A chunk replaced between two stripes, a lost node, a cancel, an append; plain, update and Icechunk | 15 | As promised |
| `plan` beside 0.8.0's, on four large layouts | 29 requests each | Never over 1.12 times the bytes or 1.1 times the memory, except with `auto` |
| Real chunks of 32 MiB on a node with the least memory, with Blosc blocks up to the whole chunk | 5 encodings | Within the budget |
| Uniform access: sibling prefixes, a part of the source, another bucket in a formula or a reference, a restart, withdrawing, a policy of 0.8.0 | 17 | Denied as documented |
| A correction just before a submission, among other jobs and cancels, with listings of 0.4 s | 16 | Never stale |

## Finds

1. **A denied chunk's statistics were served.** A successful attempt vouches for all the inputs of its job's sub-shuffle. But an attempt now precomputes only the cells that are missing, and may read only half of the chunks. The other half then came from the cache with no check. Neither change was wrong alone. Now such an attempt vouches for nothing. This was found by reading which attempts confirm access.
2. **The first update of a result of 0.8.0 was refused, though its source was unchanged.** A formula's result without counts may be updated if its inputs still have their versions. That was asked only of one sub-shuffle, and all stripes of all years fell into one comparison. Now a year is compared with its own stripes. If 0.8.0 read the files within seconds of their being written, the update can still need `allow_loss` once: 2 of 20 trials did, and both passed once the files counted as at rest.
3. **A third of the daily updates of a young copy in series would be refused.** `auto` took what the present length of time left of 4 MiB. So each append gave other chunks of nearly the same size, and of exactly an earlier size on 120 of 365 days (calculated from the plans), which an earlier reader would misread. With `time=-1` it was 23 of 200. For updates, `auto` now goes by the length that was asked for, or else by the next power of two.
4. **Open: stripes can turn shards of 3 x 4 chunks into 4 x 3.** The update is then refused for the same reason, in 1 of 14 usual layouts. Shards are chosen after stripes, and must divide them. Choosing them first would keep every result's files as in 0.8.0, but would leave fewer and higher stripes, and there was no time to measure that.

A job whose chunk is replaced between two stripes fails, but what it has committed stays, as it does between two years. That result can hold one map in two versions, until `--update` finishes it.
