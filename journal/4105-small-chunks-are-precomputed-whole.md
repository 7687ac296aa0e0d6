# 4105: Small chunks are precomputed whole, and not in bands

Subsystem: Caches and reuse

**Problem.** With bands ([4132](4132-bands-of-precomputed-statistics.md)), the busy day's slowest waits were twice 0.8.0's on a quiet machine (journal 4340). There were two suspects: a request window that collapsed after refusals, which journal 4360 has since mended, and the bands themselves.

**Method.** `bench.sharing.day --precompute --uniform-access --seeds 7`, with two optimised builds that both have the mended window. **This is one run of each,** at a high priority on a machine with a load of about 200. The counts can be trusted, and the waits only roughly. The first two columns are from the quiet machine. All answers were right.

| | 0.8.0 | Bands, old window | Bands (947490e6) | The whole chunk |
|---|---|---|---|---|
| Wait over its ideal, median | 6.13 | 5.12 | 3.57 | 2.28 |
| The same, p95 | 18.5 | 40.4 | 18.3 | 19.0 |
| Globes: median, p95 | 4.3, 9.1 | 12.2, 42.4 | 3.5, 19.1 | 1.2, 12.4 |
| Regions: median, p95 | 9.0, 18.6 | 5.1, 38.8 | 3.7, 19.6 | 2.9, 21.2 |
| A script's cold years of a region, median | | | 3.6 | 7.4 |
| p95 of two-year waits, over a cold globe | 5.7 | 24.8 | 10.0 | 5.8 |
| Bytes over those needed | 2.69 | 1.81 | 1.69 | 2.14 |
| Requests for each time step | 12.4 | 7.0 | 6.7 | 2.8 |
| Whole chunks and ranges, thousands | 12.4, 0 | 1.5, 56.5 | 1.6, 50.8 | 9.3, 7.5 |

**Why bands lose.** I had designed them by bytes alone. A chunk of ERA5 is one request whole. A band takes the table and then a range for each run of its blocks, which lie out of order. A hot year is fetched up to three times, for a region and for what lies on each side of it. So the day needed 65,000 requests at 500 a second, where whole chunks need 29,000.

**Choice.** Chunks under 16 MiB are precomputed whole again. Larger ones keep their bands, whose ranges are megabytes long. That costs a quarter more bytes, and a cold region waits for its globe, which doubles the script's waits and keeps the p95 where it was. Seed 7 has now been tuned to.

**What is left to try.** The slowest requests are now cold regions that read a globe. Such a request could be answered from its own parts first, and leave the globe to be filled while the store is idle. And a third of all requests are for metadata, about 80 for each job. With bands the store was only two thirds busy while jobs queued, so the window, or the gate that lets one job read at a time, still leaves it idle.
