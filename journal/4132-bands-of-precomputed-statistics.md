# 4132: Precomputed statistics in bands

Subsystem: Caches and reuse

## The problem

A regional request on a declared archive computed the statistics of every cell of its chunks. That cost no bytes while chunks were read whole. With parts it makes a country wait for the globe.

## What was built

A request is widened to whole rows, and outwards to bands that are counted from row 0. A band is one part high, and at least 75 rows or an eighth of its axis: 92 rows of ERA5. A level is a band of its own.

The coordinator subtracts the statistics that exist, or that are worth waiting for, and the attempt computes only what is left. A globe after a region lacks bands on both sides, so a sub-shuffle may precompute up to three times. If more boxes are missing than rounds are left, it takes their hull.
A request for a statistic that is not declared takes all its bands, since the cached ones would lack it. Whether an attempt is worth waiting for is now judged by the elements that each would decode, and no longer by the number of chunks.

Shared reads needed no widening: they combine only requests whose cells the first one has.

## Band or globe

A short busy day (`bench.sharing.day --precompute`, 4 nodes, 30 requests in 30 s, 24 steps a year, 25 MB/s, no local cache), in development builds. The globe's build also fetches parts.

| | Seed | Bytes over needed | Requests a step | Wait over ideal: median, p95 | Regions' median | Places' median |
|---|---|---|---|---|---|---|
| Bands | 11 | 1.51 | 24.5 | 6.3, 22.0 | 7.4 | 11.7 |
| Globe | 11 | 1.62 | 21.1 | 9.8, 26.7 | 11.7 | 24.0 |
| Bands | 13 | 1.50 | 15.2 | 8.1, 36.8 | 8.8 | 25.0 |

**This is one pair, and not three.** The machine's load was about 90 on 32 cores, and the other runs did not end in time. So the waits mean little, and only the bytes and requests can be trusted: bands saved 7% of the bytes, and cost 16% more requests.
Bands are kept because of that pair and of arithmetic: a country's ideal is two or three of eight blocks, so the globe cannot be within twice its ideal. The next day was not measured. It is where the globe should gain.
