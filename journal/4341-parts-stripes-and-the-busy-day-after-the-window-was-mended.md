# 4341: Parts, stripes and the busy day, after the request window was mended

Subsystem: Scheduling and sharing a cluster

Kind: measurement

d98ed2b0 beside 0.8.0, on a quiet machine of 32 cores. It has the request window of journal 4360, and still precomputes ERA5's chunks in bands.
[4105](4105-small-chunks-are-precomputed-whole.md) ended those bands before these runs were known, on one loaded pair. The two designs still need an alternating comparison on a quiet machine. Both must also be set beside the day without precomputing, which is the best here.

## The busy day, seeds 7, 8, 9. All 720 new answers were right.

`python -m bench.sharing.day --uniform-access [--precompute] --seeds N`. The two days of d98ed2b0 ran side by side on 12 cores each, while other benchmarks used the last 8.
The first two columns are from journal 4340: another machine of the same kind, with all 32 cores, and a busy host during seed 8. So d98ed2b0 did NOT alternate with 0.8.0.

| | Target | 0.8.0, precompute | 61d6aa48, precompute | d98ed2b0, precompute | d98ed2b0, no precompute |
|---|---|---|---|---|---|
| Wait over ideal, median | 1.2 | 6.13, 5.76, 3.85 | 5.12, 4.70, 3.20 | 2.98, 3.61, 2.76 | 2.27, 3.14, 2.48 |
| The same, p95 | 2 | 18.5, 19.9, 15.1 | 40.4, 40.6, 18.4 | 10.6, 18.0, 13.8 | 7.44, 15.1, 12.0 |
| Two-year p95 over a cold globe | 1.15 | 5.71, 5.67, 5.15 | 24.8, 18.0, 20.0 | 6.27, **9.82, 11.8** | 4.39, 7.72, 7.48 |
| Bytes over needed | 1.5 | 2.69, 2.24, 1.95 | 1.81, 1.75, 1.59 | 1.72, 1.74, 1.64 | 1.37, 1.39, 1.37 |
| Requests a step | 3 | 12.4, 10.7, 12.1 | 7.01, 7.00, 6.62 | 6.78, 7.32, 7.21 | 4.97, 5.77, 5.62 |
| Longest repeat, s | 5 | 28.5, 15.9, 17.6 | 13.2, 37.5, 4.2 | 3.71, 7.54, 3.61 | 2.83, 8.92, 3.80 |
| Globes, median | | 4.34, 4.24, 3.11 | 12.2, 12.3, 5.85 | 1.96, **4.84, 3.65** | 1.42, 3.43, 5.11 |
| Globes, p95 | | 9.09, 8.15, 5.63 | 42.4, 34.0, 32.6 | 9.99, **16.8, 18.1** | 7.25, 11.7, 11.8 |
| Regions, median | | 9.02, 7.18, 5.45 | 5.12, 4.46, 2.89 | 3.22, 3.33, 2.54 | 2.38, 3.09, 2.32 |
| Regions, p95 | | 18.6, 20.5, 18.5 | 38.8, 49.5, 14.5 | 10.7, **24.6**, 10.6 | 10.7, 19.3, 12.5 |
| Places, median | | 6.42, 7.94, 3.82 | 3.26, 3.60, 2.75 | 2.85, 3.91, 1.75 | 2.17, 3.11, 2.27 |
| Places, p95 | | 20.9, 17.5, 10.8 | 30.7, 18.6, 10.6 | 10.9, 11.5, 10.2 | 5.48, 10.1, 7.55 |
| Repeats, median | | 11.2, 9.6, 10.8 | 1.3, 1.8, 1.5 | 1.8, 5.2, 1.5 | 1.1, 6.6, 2.3 |
| A cold globe alone, s | | 3.22, 4.48, 3.20 | 3.48, 4.11, 3.72 | 3.22, 3.47, 3.32 | 3.31, 3.58, 3.40 |
| Last answer after, s | | 168, 206, 176 | 229, 231, 209 | 159, 175, 178 | 150, 153, 158 |
| Ranges, thousands | | 0 | 56.5, 52.1, 47.5 | 51.9, 53.9, 51.0 | 36.2, 41.0, 37.9 |
| Whole chunks, thousands | | 12.4, 12.6, 13.8 | 1.5, 3.1, 3.6 | 1.4, 2.8, 3.6 | 3.2, 4.3, 5.2 |

Precomputing makes this first day worse, in median and p95, on every seed. 0.8.0 was not run without it.
The twelve slowest together, in seconds, with the store's mean use of its bytes and requests meanwhile. The two slowest of a day were Europe or other regions, but globes on seed 9 with precompute.

| | Seed 7 | Seed 8 | Seed 9 |
|---|---|---|---|
| Precompute | queue 155, store 108, other 100; 43%, 82% | queue 327, store 222; 47%, 82% | other 210, queue 124, store 76; 62%, 68% |
| None | queue 78, store 71; 48%, 72% | queue 202, store 90; 41%, 82% | queue 170, store 68; 50%, 59% |

So the store's limit on requests is now the nearest limit. Without precompute a day still makes over three ranges for each needed step.

## bench.stores.parts (alternately, on 8 cores; seconds; all answers right)

| Case | 0.8.0 | d98ed2b0 | MB served | Result | Target |
|---|---|---|---|---|---|
| Country | 4.98, 5.05, 5.06 | 2.37, 2.44, 2.36 | 905 to 114 | 2.1 times as fast | 3 |
| One level of 37 | 4.76, 4.78, 4.91 | 0.74, 0.86, 0.75 | 835 to 26 | 6.4 times | 20 |
| Globe in shards | 42.5, 42.8, 47.6 | 5.75, 12.2, 6.48 | 978 to 975; 47 requests a step to 2.9 | 1.06, 2.26, 1.20 of the ideal 5.4 s; the slow run is unexplained | 1.3 |
| Globe | 5.22, 5.24, 5.25 | 5.20, 5.22, 5.22 | 905 | 1.00 | at most 1.1 |
| Country in small chunks | 1.98, 1.95, 1.99 | 1.94, 2.04, 1.98 | 61 | 1.00: the slowdown of journal 4110 is gone | at most 1.1 |

## bench.scale.stripes --steps 730 (a third of the default; alternately, alone on 32 cores; all answers right)

| Core-seconds a GB (seconds) | 0.8.0 | d98ed2b0 |
|---|---|---|
| 16 nodes | 3.54, 3.35, 3.42 (7.6, 7.6, 7.5) | 3.59, 3.02, 3.14 (8.5, 7.3, 7.7) |
| 255 nodes | 11.6, 11.5, 11.7 (23.0, 21.0, 23.0) | 5.05, 4.97, 5.35 (8.8, 9.2, 10.3) |
| `--grid 8400x8400 --steps 365`, one run | not run | 16 nodes 4.17 (15.8); 255 nodes 4.49 (15.8) |

255 over 16 nodes: 1.61 (0.8.0: 3.39; target 1.5), and 1.08 on the larger grid. 16 nodes over 0.8.0's: 0.92 (target 0.75; journal 4131 has 0.72 on loaded cores). Stripes read 1.05 times the input.

## bench.scale.reads_and_writes (reads without disks; all answers right)

| | 0.8.0 | d98ed2b0 | Target |
|---|---|---|---|
| one-lost | -, 2.00, - | -, 1.05, 1.04 | 1.1 |
| quarter-late | 1.50, -, 1.50 | 1.11, -, - | 1.3 |

A dash is the benchmark's NaN: nothing was read twice, which it takes to mean that the job ended before the kill. That was 6 of 12 runs, so the benchmark is too short for a quiet machine.

## No figures

- `bench.stores.round_trips` and `bench.stores.tails` ran, but the filter of the output dropped their lines. round_trips exited 0 three times and tails twice, so those answers were right.
  The third run of tails passed a limit of 190 s for both builds together; which build or case took the time is unknown.
- Not run: the day without `--uniform-access`, the rechunk's pipeline.
