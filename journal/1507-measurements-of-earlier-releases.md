# 1507: The measurements of 0.5.0 and 0.6.0

Subsystem: The shuffle, and its speed

Kind: measurement

This was the page on speed until the sweep replaced it. Its benchmarks of wind, climatologies, indices and functions are in release 0.6.0.

![Seconds for six jobs on 12.6 GB of compressed input, for Gridshift and for Dask](../docs/beside-dask.png)

Answers were checked, and most runs are in `bench/results`. Sections differ in the commit that they measured. Machines were virtual, and their speed varies by up to
a factor of two, so compare only figures of one table. [Scale](../docs/scale.md) has the runs on many machines.

## What the checks of 0.6.0 cost

The two years of the next section, stored with zstd, on 16 cores. The builds ran alternately, three times each, and nothing was tuned.
Figures are median seconds, with the fastest and the slowest run ([journal 939](939-what-the-fixes-cost.md)).

| Input | Job | Nodes | 0.5.0 (64e7aab0), s | With the fixes, s | Ratio |
|---|---|---|---|---|---|
| On a disk, in the page cache | 90th percentile | 1 | 2.39 (2.38 to 2.43) | 2.32 (2.31 to 2.51) | 0.97 |
| | | 4 | 2.47 (2.40 to 2.54) | 2.63 (2.30 to 2.80) | 1.06 |
| | rechunk | 1 | 6.61 (6.37 to 7.10) | 6.89 (6.02 to 7.10) | 1.04 |
| | | 4 | 6.80 (6.10 to 6.99) | 7.29 (6.20 to 7.64) | 1.07 |
| In a RAM file system | 90th percentile | 1 | 2.41 (2.37 to 2.53) | 3.68 (3.66 to 3.71) | **1.53** |
| | | 4 | 2.51 (2.49 to 2.86) | 4.81 (4.61 to 5.06) | **1.92** |
| | rechunk | 1 | 6.70 (5.88 to 6.85) | 7.31 (7.26 to 8.17) | **1.09** |
| | | 4 | 6.72 (6.49 to 6.85) | 8.99 (8.65 to 9.50) | **1.34** |

From a disk the ranges overlap. A source on `tmpfs` is now [read again for each check](bugs/351-files-that-never-settle.md).
`make bench` keeps its input there, unless `BENCH='--keep DIR'` names a folder on a disk.

## One machine

Two years of 300 x 600 realistic fields (12.6 GB decoded), stored compressed in a RAM file system, on 16 cores. They are smooth in space and lie on
65,536 levels, as data from GRIB does. Gridshift 0.5.0 (3a5347a9) has one node, and runs alternately with tuned Dask P2P. Start-up is counted for neither. `make bench` repeats it.
Dask has the zarrs codec pipeline, which made it faster in every row when both were last run ([journal 052](052-decoding.md)), and the fastest of NumPy's sorts on the machine.

Figures are median seconds, with the fastest and the slowest run. [codecs.json](../bench/results/codecs.json) has every run.

| Job | Input | Gridshift, s | Dask with zarrs, s | Times as fast | Memory, GB: Gridshift, Dask |
|---|---|---|---|---|---|
| 90th percentile | Blosc lz4 | 1.55 (1.45 to 1.84) | 11.2 (9.8 to 11.4) | **7.2** | 2.0, 11.7 |
| 90th percentile | zstd | 2.42 (2.18 to 2.74) | 10.3 (10.3 to 10.8) | **4.3** | 2.0, 12.2 |
| 90th percentile | shuffle and deflate | 1.84 (1.72 to 1.94) | 12.2 (12.1 to 12.2) | **6.6** | 2.0, 12.9 |
| 90th percentile | int16, deflate | 1.33 (1.25 to 1.41) | 7.9 (7.7 to 7.9) | **5.9** | 1.5, 9.2 |
| median | zstd | 2.73 (2.40 to 2.95) | 10.3 (9.2 to 10.9) | **3.8** | 1.9, 12.0 |
| rechunk | zstd | 6.46 (6.02 to 7.25) | 12.2 (11.5 to 13.6) | **1.9** | 3.3, 12.8 |

**Missed:** the aim of ten times Dask is met for no input, and the rechunk is far from its five times, since compressing and decompressing alone
take 4.6 s ([journal 055](055-rechunk-speed.md)). Its aim of half Dask's memory is met. Dask also puts 6 to 13 GB into scratch, and Gridshift nothing.

**A correction.** This table once gave 11.8 times for int16. That was our fault in tuning Dask: its kernel used NumPy's default sort, which is slow on int16 without
AVX-512. With the fastest sort Dask takes 8.0 s in place of 16.9 s ([journal 109](109-the-table-again.md)).

### Beside earlier versions

Median seconds of the same jobs. 8029ac9 ran only twice on most inputs, and the others at least three times.

| Job | Input | 0.5.0 | 0.3.0 (bb2dc5d) | 60cf308 | 8029ac9 |
|---|---|---|---|---|---|
| 90th percentile | Blosc lz4 | 1.55 | 1.66 | 12.1 | 12.5 |
| 90th percentile | zstd | 2.42 | 2.52 | 9.3 | 9.3 |
| 90th percentile | shuffle and deflate | 1.84 | 2.03 | 21.6 | 19.2 |
| 90th percentile | int16, deflate | 1.33 | 1.48 | 4.3 | 3.8 |
| 90th percentile | uncompressed | 1.50 | 1.61 | 1.64 | 1.59 |
| 90th percentile | synthetic | 1.17 | 1.30 | 1.26 | |
| median | zstd | 2.73 | 2.99 | 11.0 | 9.0 |
| rechunk | zstd | 6.46 | 7.06 | 13.5 | 13.5 |

No job has become slower. The 90th percentile takes about 0.2 GB more memory than in 0.3.0, which is as much as at 60cf308.
Version 0.3.0 was up to 3.4% slower than 238e92f, where 3% was allowed ([version-0.3.json](../bench/results/version-0.3.json)).

### What compression costs

The 90th percentile at 1410c94, on another such machine, beside what the fastest library takes just to decode:

| Input | Seconds | Decoding alone, s | Over uncompressed plus decoding; 1.15 allowed |
|---|---|---|---|
| uncompressed | 1.40, 1.56, 1.45 | | |
| Blosc lz4 | 1.51, 1.62, 1.62 | 0.38 | **0.89** |
| zstd | 2.31, 2.49, 2.59 | 1.10 | **0.98** |
| shuffle and deflate | 1.77, 1.84, 1.94 | 0.67 | **0.87** |
| int16 | 1.09, 1.03, 1.00 | | |
| int16, deflate | 1.34, 1.28, 1.28 | 0.33 | **0.94** |

Uncompressed input is no slower than at 60cf308: 1.54 s against 1.63 s, in twelve alternating runs each ([journal 052](052-decoding.md)).
A mean of the zstd input takes 1.87 s where the 90th percentile takes 2.50 s, and on four nodes 1.71 s against 2.51 s.

Between c9539fc and 1410c94 the engine was redesigned, and was to stay within 3% of its times. The 90th percentile and the median did.
**The rechunk takes 3.9% longer,** in 41% of the memory ([journal 062](062-exchange.md)).

## An expression and a chain

`np.hypot(ds.u, ds.v).resample(time="D").max().resample(time="YS").quantile(0.9)` on two years of 300 x 600 (25 GB decoded), on 32 cores, from
Python. `make bench-wind` repeats it. Dask ran xarray with flox, in the best of six settings: with zarrs, and eight days to a task.

| Input | Gridshift, s | Dask, s | Times as fast |
|---|---|---|---|
| Blosc lz4, 13.2 GB | 1.59, 1.66, 1.56 | 9.03, 8.78, 9.09 | **5.7** |
| zstd, 14.2 GB | 2.57, 2.53, 2.55 | 8.37, 8.21, 8.09 | **3.2** |

**Missed:** the aim of five times, with zstd. On a second machine, with Blosc, tasks of 12 and 23 days were no faster:
Gridshift took 1.52, 1.57 and 1.64 s, and Dask 8.03, 8.89 and 8.92 s, which is 5.7 again.

## NetCDF and GRIB

The main job on 12.6 GB and 16 cores, at 9173a220. Our times are medians, and include starting the node and indexing the files. Dask's include neither.

| Input | Gridshift, s | Dask, s (2 runs) | CDO, s (1 run) |
|---|---|---|---|
| Zarr, shuffle and deflate | 2.22 | | |
| 24 NetCDF4 files, the same codecs, an hour to a chunk | 2.29 | 12.7 | 168, and off by up to 0.11 K |
| the same, packed | 3.24 | | |
| the same, 27 hours to a chunk | 3.59 | | |
| GRIB, simple packing ([journal 122](122-grib.md)) | 1.54 | 15.4, 20.6 | did not end in time |
| GRIB, CCSDS | 3.65 | 17.3, 19.0 | |

NetCDF takes 1.03 times as long as Zarr. It is 5.6 times as fast as Dask, **which misses the aim of seven.**

## Climatologies

Thirty years, 19.4 GB decoded, in Zarr chunks of a day (10.5 GB with Blosc), on 32 cores, from Python, at 83977fc0. `make bench-climatology` and `make bench-indices` run these jobs, and check the answers on a part of the grid.
Dask ran xarray with flox for the means, and xclim for the percentiles. Its time is the better of two settings, each run once ([journal 160](160-idle-cores-in-climatologies.md#measurements) has every run).

| Job | Gridshift, s | Dask, s | Days to a task | Times as fast | Aim | Memory, GB: Gridshift, Dask |
|---|---|---|---|---|---|---|
| Mean of each month of the year | 1.38, 1.31, 1.30 | 8.66 | 366 | **6.6** | 5 | 0.5, 35.1 |
| Anomalies from it, stored as float32 (at 02ae823a) | 6.94, 6.18, 6.17 | 17.63 | 183 | **2.9** | 5 | 2.2, 39.7 |
| Area-weighted mean of each hour | 2.08, 1.76, 1.66 | 4.21 | 183 | **2.4** | 5 | 1.4, 40.4 |
| 90th percentile of each day of the year, 5-day window | 4.76, 4.57, 4.71 | 35.5 | 122 | **7.5** | 10 | 3.1, 46.3 |
| TX90p from hours | 2.14, 2.08, 2.04 | 11.15 | 731 | **5.4** | 10 | 3.3, 37.1 |
| Bootstrapped TX90p from days | 75.2, 71.2, 69.9 | 12,335, scaled | | **about 170** | 30 | 22.4, not measured |

**Missed:** anomalies, the weighted mean, the percentile and TX90p. Dask's anomalies are written by hand: the means are computed first, and subtracted in `map_blocks`. As a user types them, they have not ended in any run, the longest of which had 188 s.
xclim's bootstrap ran on 512 of the 442,368 cells, in memory and without Dask ([journal 161](161-a-bootstrap-that-stores-no-days.md)). Gridshift had 24 GiB for that job and for the weighted mean, and 8 GiB for the others.
On other machines Dask's monthly mean took 7.42 s, its TX90p 9.75 s, and its anomalies 14.13 s, against which the ratio would be 2.3.

In the same run, the yearly 98th percentile of hourly wind speed (two years, 13.2 GB with Blosc) took 2.71, 2.51 and 2.46 s in 2.0 GB. Dask with flox and eight days to a task took 12.0, 11.8 and 11.6 s in 23.5 GB.
That is **4.7 times, which misses the aim of five.**

From NetCDF files (8.3 GB with deflate), CDO ran once, with a process for each month's file on all cores:

| Job | Gridshift, s | CDO, s | Memory, GB: Gridshift, CDO |
|---|---|---|---|
| Mean of each month of the year | 2.11, 2.04, 2.11 | 4.37 | 0.6, 2.6 |
| Area-weighted mean | 2.91, 2.52, 2.46 | 5.61 | 1.4, 2.6 |
| Anomalies (at 02ae823a) | 7.86, 7.19, 7.41 | 9.35 | 2.1, 3.1 |
| Yearly 98th percentile of wind speed (at 02ae823a) | 3.78, 3.71, 4.03 | 9.48 | 2.2, 1.9 |

Gridshift compresses its anomalies with Blosc, and CDO was not asked to compress. The wind is 16 yearly files (9.7 GB), so CDO could use only 16 of the cores; with all 32 it might come close.
Its percentile is from a histogram, and was off by up to 0.05 m/s.

## A user's function

A NumPy function on whole series of the zstd input (12.6 GB decoded), on 16 cores, at 671b39a2; `make bench-function` repeats it. Gridshift has one node, with two memory budgets, and runs alternately
with Dask P2P and `apply_ufunc`, which has zarrs and the better of two tiles. Every answer equalled Dask's. The handover is the share of the cores' time that calls to Python spend outside the function.

| Function | Engine | Seconds | Times as fast | Memory, GB | Scratch, GB | Handover |
|---|---|---|---|---|---|---|
| Mean of the 24 hottest hours of each year | Gridshift, 6 GiB | 6.34, 5.92, 6.43 | **1.5** | 4.2 | 2.4 | 10.9% |
| | Gridshift, 4 GiB | 7.93, 6.81, 7.26 | **1.3** | 3.2 | 2.6 | 6.0% |
| | Dask | 9.21, 9.54, 10.90 | | 9.8 | 12.1 | |
| The same, of both years together | Gridshift, 6 GiB | 6.11, 6.20, 5.96 | **1.5** | 5.2 | 2.4 | 10.0% |
| | Gridshift, 4 GiB | 8.07, 7.47, 7.10 | **1.2** | 3.4 | 3.7 | 6.2% |
| | Dask | 10.20, 9.07, 9.00 | | 5.3 | 12.6 | |
| Hours above 300 K in each year | Gridshift, 6 GiB | 5.84, 5.91, 5.71 | **1.7** | 4.2 | 2.4 | 13.4% |
| | Gridshift, 4 GiB | 6.87, 6.52, 6.90 | **1.5** | 3.2 | 2.6 | 7.7% |
| | Dask | 10.01, 10.22, 9.58 | | 10.2 | 11.8 | |

**Missed:** the aim of three times, in every row. Half of Dask's memory is met for single years, and missed for both years together. A handover under 10% is met with 4 GiB, and missed with 6 GiB.
Gridshift spills with both budgets, and a larger one was not tried ([journal 143](143-speed-of-functions.md)).

## A distant store

The 90th percentile of the zstd input (7.1 GB stored) on 8 cores, from a local S3 server behind a proxy that delays requests. No real S3 was tried.
At 1410c94; `make bench-stores` repeats it.

| Store | Seconds | Over a near S3 | Allowed |
|---|---|---|---|
| files | 5.25, 4.69, 4.87 | 0.79 | |
| S3, near | 6.29, 5.30, 6.17 | | |
| 60 ms for each request | 6.78, 7.30, 7.11 | **1.15** | 1.25 |
| near, 1% of requests stalled for 2 s | 5.64, 5.72, 6.48 | **0.93** | 1.4 |
| 60 ms, and those stalls | 6.71, 8.34, 7.39 | **1.20** | 1.4 |
| 60 ms, and "slow down" above 2,000 requests a second (8.8 s at best) | 10.48, 10.60, 10.59 | | no failure |

The host was somewhat busy, and a ratio below 1 for stalls is noise. The medians meet the limits, but the second round alone does not (1.38 and 1.57).
S3 adds 1.5 CPU s for each stored GB, where curl takes 0.36.
The proxy served at most 1.00 times the input, but behind one narrow link two of five runs passed the 1.05 times the input that is allowed ([journal 053](053-fetching-ahead.md)).

## 8 one-core machines

Two synthetic years of 600 x 1200 (50.5 GB), with CLUSTER and DEST on S3, in three rounds after one run to warm up. All runs of a request wrote the same
bytes, with either build, and every count and 400 random cells were checked. The VMs' network uses their cores.

| Job | 60cf308, s | 1410c94, s | Sent, share of the input |
|---|---|---|---|
| 90th percentile | 16.4, 19.0, 21.0 | 15.8, 16.1, 17.4 | 10.8% |
| median | 20.7, 21.2, 22.6 | 20.1, 19.0, 22.0 | 15.3% |
| mean | | 5.3, 5.3, 5.5 | 1.0% |

A reader sends about four bytes for each cell of a mean, so with only 34 hours each, as in a gang of 255, that is 3% of the input. It needs as much memory,
and with less it sends more by degrees ([journal 1380](1380-packed-partial-aggregates.md)).

The newer build was the faster in every round, though not in the warm-up (18.5 s against 18.3 s), and the runs overlap. Several statistics in one request, at 1410c94:

| Request | Apart, s | Together, s | Ratio | Sent, GB: apart, together | Ratio |
|---|---|---|---|---|---|
| p90, mean | 21.1, 21.4, 22.9 | 17.7, 20.4, 19.4 | **0.91** | 5.95, 5.97 | **1.00** |
| p10, p50, p90 | 51.4, 52.0, 58.2 | 39.7, 42.7, 43.1 | **0.82** | 18.6, 16.1 | **0.87** |

With `--trace` the 90th percentile took 17.1 s. The timeline held 132,110 spans from all eight nodes, and none was dropped. The summary named filtering
as the limit (58% of the time, beside finishing 17%, decoding 13% and the network 12%), and advised more cores.

## Beside Dask's workers (before 60cf308)

On 16 one-core machines, alternately, with `bench/speed/dask_hosted.py`:

| Input | Started directly, s | Hosted by Dask, s | Dask P2P on the same workers, s |
|---|---|---|---|
| 28 GB, synthetic | 8.36, 8.26, 8.00, 8.30 | 8.63, 7.96, 7.86, 8.38 | |
| 3.2 GB in small chunks, from one S3 server | 7.87, 7.90, 7.82 | 7.69, 7.93, 7.86 | 15.55, 17.96, 15.91 |

In the second row Gridshift's time is probably the server's: 2,200 requests a second.

## Forty users

They read one compressed archive of 5.4 GB, behind a store that is the limit. A day has 150 two-year requests and nine longer ones, skewed in years, regions
and statistics, in bursts, at 50% load if nothing were shared. The caches start empty, and a second day follows the first. Each day one of 16 nodes is killed at the peak:
on two seeds of five, the coordinator. In *mixed* traffic, a quarter of the requests cannot be precomputed. A *first-time* request needs a value that nobody had asked for.
The local cache holds a quarter of the archive.

Figures are the two-year requests' waits over a cold one's time alone (5.3 s), as the median of the seeds. Each cluster ran on one VM. Every answer equalled NumPy's.

| Usual traffic, seeds 21 to 25 | p50 | p95 | Each seed's p95 | First-time, p95 | Next day, p95 |
|---|---|---|---|---|---|
| 8029ac9 (three seeds) | 1.74 | 5.62 | 5.62, 4.98, 6.55 | 5.34 | |
| 60cf308 (three seeds) | 1.54 | 4.29 | 4.89, 3.98, 4.29 | 4.39 | |
| 0.5.0, neither local cache nor precomputing (three seeds) | 0.98 | 2.66 | 3.29, 2.66, 2.55 | 3.71 | |
| 0.5.0, local cache (target 1.4) | 0.08 | **1.26** | 1.28, 1.25, 1.28, 1.26, 1.09 | 1.49 | |
| 0.5.0, both (targets 1.2, and 0.3 on the next day) | 0.03 | **1.10** | 1.26, 1.10, 1.13, 1.05, 1.07 | 1.48 | **0.07** |

[Journal 180](180-the-slowest-waits-again.md) has the builds. Dask has not played these days. Version 0.3.0 (bb2dc5d) played other days, in more variants:

| Usual traffic, seeds 11 to 15 | p50 | p95 | Each seed's p95 | First-time, p95 | Next day, p95 |
|---|---|---|---|---|---|
| 238e92f, no local cache (three seeds) | 1.00 | 3.00 | 3.00, 3.84, 2.48 | 3.34 | |
| 238e92f, local cache | 0.08 | 1.43 | 1.33, 1.79, 1.81, 1.43, 1.42 | 1.64 | 1.07 |
| neither (three seeds) | 0.98 | 2.57 | 2.30, 3.79, 2.57 | 3.20 | |
| local cache (target 1.4) | 0.07 | **1.18** | 1.18, 1.47, 1.54, 1.17, 1.17 | 1.54 | 1.02 |
| precomputed statistics (target 1.25) | 0.04 | **1.16** | 1.07, 1.18, 1.48, 1.16, 1.11 | 1.26 | 0.05 |
| both (targets 1.2, and 0.3 on the next day) | 0.04 | **1.16** | 1.06, 1.21, 1.50, 1.16, 1.13 | 1.24 | **0.05** (0.53 on one seed) |

| Mixed traffic | p50 | p95 | Each seed's p95 | First-time, p95 | Next day, p95 |
|---|---|---|---|---|---|
| local cache | 0.08 | 1.21 | 1.21, 1.37, 1.48, 1.21, 1.18 | 1.33 | 1.00 |
| precomputed statistics | 0.04 | 1.83 | 1.28, 2.59, 1.83, 1.92, 1.61 | 1.98 | 1.02 |
| both | 0.04 | 1.21 | 1.21, 1.55, 1.31, 1.21, 1.11 | 1.39 | 0.85 |

A cold request that precomputes took 1.02 to 1.10 times as long as one that does not. The kill met a two-year request on 45 of the 76 days.
[Journal 101](101-two-days-on-one-archive.md) has the rest.

Two years beside a job of thirty, as the range of six runs in two alternating rounds. The store stayed at least 95% busy.

| The long job | 238e92f | bb2dc5d (target 1.15) |
|---|---|---|
| by year | 1.19 to 1.24 | 1.10 to 1.13 |
| as a whole | 1.20 to 1.33 | **1.17 to 1.20: missed** |
| has begun the same two years | 3.69 to 3.80 | **1.14 to 1.38** |

**The local cache costs processor time.** Where the cores are the limit, a cold job that fills it took about 30% more for a p90, and 115% more for a mean,
where 3% is allowed. Reading from it took 33% and 65% more than reading local files. These are single runs ([journal 069](069-the-local-cache.md)).

Six quantiles of the same two years, asked for within half a job's time:

| Three runs each | Read, times the input | Longest wait, times alone (at most 2.1) |
|---|---|---|
| precomputed statistics | 1.02, 1.02, 1.04 | 1.06, 1.04, 1.06 |
| local cache, empty at first (99270d8, a debug build) | 1.05, 1.03, 1.04 | 1.03, 1.02, 1.03 |
| neither | 6.12, 6.17, 6.19 | **5.29, 5.33, 5.34: missed** |
| neither, with the shared scans of 238e92f | 2.04, 2.03, 2.05 | 1.90, 1.89, 1.91 |

Those rows are from version 0.3.0. Waiting jobs now [share a read](106-shared-reads.md), and with neither the simulation gives a longest wait of 2.01, where it gave 6.0.

Several statistics in one request, where processors are the limit:

| Over the sum of the same statistics apart | Bytes sent: 53f8844 | Now (at most 1.1) | Time: 53f8844 | Now (under 1) |
|---|---|---|---|---|
| p90 and mean | 3.45 | **0.79** | 1.45 | **0.88** |
| p10, p50 and p90 | 1.26 | **0.71** | 0.69 | **0.70** |

A lone cold request took 2.15 to 2.37 s, and 2.10 to 2.98 at 53f8844. The median is 7% longer, where 3% is allowed; three runs do not settle it.

## Forty users who share nothing

Three short days on six nodes, one for each seed, gave a cold p95 of 3.61, 3.24 and 7.90 at bb2dc5d, against 2.73, 2.49 and 8.76 at 238e92f. **So it may have become worse.**
Each build's day is scaled to its own time alone, and those times differed by up to 45% on one VM, so these runs do not settle it.
On a quiet machine with 8 nodes, a request alone took 2.40 to 2.77 s at 238e92f and 2.48 to 2.61 s at 4dc33ac7. Those days were cut off before they ended, so they give no p95.

The figures below are from before the local cache.

213 requests in bursts, at 50% load, on 16 nodes of which one is killed at the peak. A two-year request takes 6 to 8 s alone.
Every answer was checked. Single runs on 8 cores of a busy machine; p50 and p95:

| | Fair | First come, first served | Target |
|---|---|---|---|
| cold, times alone | 1.01, **3.00** | 1.03, 13.23 | p95 2.4: missed |
| in flight at the kill, times alone | 3.46, 3.70 | 3.96, 5.37 | |
| repeat, s | 0.31, 0.70 | 0.31, 0.70 | under 1 |
| cold beside 45 years, times alone | 0.93, 1.23 | | 1.5 |
| repeat beside 45 years, s | 0.91, **1.11** | | under 1: missed |
| throughput beside 45 years | 1.04 | | at least 0.9 |

These flatter: the machine grew faster after the times alone were taken, so expect a cold p95 nearer 3.2 ([journal 014](014-fair-shares.md)).
With these bursts no order can reach 2.4, not even in hindsight ([journal 035](035-the-slowest-twentieth.md)). Without bursts an older
build gave 2.19. A repeat reads no input. On S3 with 15 ms a request it takes 0.94 s, and 1.8 s beside a long job on crowded cores.
TLS adds about 9% to the main job where processors are the limit, and from 5 to 17% on single clusters ([journal 036](036-what-tls-costs.md)).
