# 1584: The speed of repositories and edits

Subsystem: Committing and verifying Zarr results

Kind: measurement

**The question.** Is writing to Icechunk, appending and rewriting twice as fast as with xarray?

**The method.** `bench.speed.repository --grid 90x180`: a year of hours, 568 MB before zstd, on four cores, alternately with xarray, flox and Icechunk 2.4.1 on Dask's threads. Gridshift starts its node in each call.
The build had no LTO, and other work kept the disk busy. That costs only Gridshift, which syncs every file. These are the seconds of three runs, the fastest and the slowest.

| Request | Step | Icechunk: Gridshift | xarray | Zarr: Gridshift | xarray |
|---|---|---|---|---|---|
| Monthly mean | Write 11 months | 0.57-0.71 | 2.42-4.25 | 0.69-0.86 | 3.12-3.96 |
| | Append 1 | 0.35-0.59 | 0.27-0.34 | 0.47-0.81 | 0.33-0.47 |
| | Rewrite 3 | 0.55-0.86 | 0.77-0.92 | 0.52-0.86 | 0.98-1.21 |
| Rechunk | Write 11 months | 0.93-2.08 | 3.96-5.84 | 1.14-1.21 | 2.98-4.17 |
| | Append 1 | 0.73-1.59 | 0.58-0.84 | 0.85-1.00 | 0.40-0.70 |
| | Rewrite 3 | 1.25-2.07 | 1.21-2.07 | 1.22-1.57 | 0.81-1.35 |
| Daily maximum, a chunk a day | Write 11 months | 3.44-6.16 | 5.84-9.84 | 3.21-4.06 | 3.94-6.45 |
| | Append 1 | 1.01-1.32 | 0.64-0.83 | 1.25-2.08 | 0.39-0.71 |
| | Rewrite 3 | 1.85-2.68 | 1.69-2.02 | 1.93-3.16 | 0.93-1.62 |

**The answer.** A whole result in Icechunk is 2.3 to 4.7 times as fast, by the medians. An edit of this size is a miss: an append takes 1.1 to 2.6 times as long as xarray's.
A profile put most of an append in the engine's two commands, the job and the patch. Each new chunk is written and synced twice.

**Not tried.** A small edit could be computed in memory, as `compute` does, which saves the node and the first write. Larger inputs and buckets were not timed.
