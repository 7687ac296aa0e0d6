# 019: The main job on one machine, and its profile

Subsystem: The shuffle, and its speed

Kind: measurement

## The problem

The [baseline](018-baseline.md) spent about 20 CPU s on the main job, while reading alone takes 0.4 s on 16 cores. Its
profile was flat: the copy out of the page cache 20%, the sieve 15%, other copies 12%, selection 12%. A rechunk held 19 GB.

## Where it stands (b90e6d3)

Three rounds in turn on an idle AMD EPYC guest: 16 cores, 80 GB touched beforehand, new data, every answer checked. Times
are every run's, in seconds. Ratios and memory are of medians. The runs are `runs_on_a_second_guest` in
`bench/results/one-machine.json`.

| Job | Nodes | Baseline | Now | Dask P2P | Ratio (aim) | GB: baseline, now, Dask |
|---|---|---|---|---|---|---|
| 90th percentile | 1 | 1.81, 1.73, 1.69 | 1.65, 1.51, 1.41 | 10.11, 10.13, 9.43 | 6.7x (10x) | 2.6, 2.2, 10.6 |
| | 4 | 2.13, 2.06, 2.08 | 1.81, 2.03, 1.87 | | 5.4x (8x) | 4.1, 2.4 |
| median | 1 | 3.12, 3.25, 3.29 | 1.91, 2.01, 2.02 | 9.94, 10.90, 10.59 | 5.3x | 7.6, 2.6, 11.3 |
| | 4 | 4.37, 3.90, 4.00 | 2.54, 2.52, 2.39 | | 4.2x (8x) | 10.6, 2.9 |
| rechunk, zstd:1 | 1 | 4.72, 4.69, 4.56 | 4.18, 4.02, 3.88 | 10.75, 10.56, 9.76 | 2.6x (5x) | 19.0, 12.6, 11.6 |
| | 4 | 5.90, 6.02, 5.57 | 5.39, 5.35, 5.42 | | 2.0x | 22.9, 13.5 |

**All these aims are still missed.** Since the table below, compressing a chunk where it lies (0560a23) has come in. The
rechunk holds a fifth less, not the half that the commit's title claims, which is still more than Dask, and is no faster.
Dask was 3 to 6% faster on this guest than on that one, so small changes in the ratios say nothing.

One more rechunk on one node was profiled. Of its 53 CPU s, zstd's four busiest functions took 18, copies 10, reading 3 and
clearing pages 2. Four nodes take 20 CPU s more than one, and were not profiled.

## Earlier, on another guest (a36e29f)

Three rounds in turn on an idle AMD EPYC guest with AVX2: 16 cores, new data, every answer checked. These are medians.
All runs are in `bench/results/one-machine.json`.

| Job | Nodes | Baseline | Now | Dask P2P | Ratio (aim) | GB: baseline, now, Dask | Share of `read-only` | `--no-cutoffs` |
|---|---|---|---|---|---|---|---|---|
| 90th percentile | 1 | 1.81 s | 1.69 s | 10.47 s | 6.2x (10x) | 2.5, 2.2, 11.4 | 25% | 4.57 s |
| | 4 | 2.12 s | 2.02 s | | 5.2x (8x) | 4.0, 2.4 | 21% | 6.03 s |
| median | 1 | 3.35 s | 2.00 s | 10.93 s | 5.5x | 7.8, 2.6, 11.2 | 22% | 2.67 s |
| | 4 | 4.31 s | 2.42 s | | 4.5x (8x) | 10.3, 2.8 | 18% | 3.92 s |
| rechunk, zstd:1 | 1 | 4.68 s | 3.96 s | 11.18 s | 2.8x (5x) | 18.4, 15.7, 11.6 | 11% | |
| | 4 | 5.60 s | 5.44 s | | 2.1x | 23.2, 16.7 | 8% | |

**All these aims are missed.** The 90th percentile has gained little more than the runs differ by. Most of the median's
gain is its cut-offs (3d772fb, in 004). A tiny request takes 0.03 s, against an aim of 0.2.

## Steps

Kernel figures are GB/s of input on one core of a **busy** Xeon, by its thread's CPU time, before and after at once.
Seconds are from idle guests, but guests differ: compare only within a row.

| Step | Figures | |
|---|---|---|
| Sieve straight from the chunk, with every vector masked to the run | reader 5.0 to 5.7; batches of one hour 4.7 to 4.5 | Replaced: 100 instructions a vector. |
| Sift whole vectors, and let the next run overwrite the surplus (72f55f5) | reader 5.4 to 7.1; AVX2 4.0 to 5.9; one hour 4.9 to 5.8 | Kept. |
| A table of rows with cursors, so that a slab parses nothing (72f55f5) | owner 3.0 to 3.3; **one hour 1.9 to 3.0**; median 1.8 to 2.1 | Kept. |
| Keys decoded vector by vector (72f55f5) | plain owner 1.9 to 1.5: the compiler vectorised the outer loop, with gathers | Mended in 9c03944: 2.0. |
| A kept buffer may be resized by a sixteenth (3bd3ac5) | rechunk 19 to 16 GB: a leap year's chunks had fitted none of the year before | Kept. |
| Pack on the thread that read the batch (69d886e) | 1.30, 1.24, 1.32 s against 2.26, 1.29, 1.24; on 4 nodes 1.53, 1.58, 1.52 against 1.79, 1.54, 1.57 | Removed: no gain beyond a cold first run. It also failed two simulated scenarios, not looked into. |
| Batches of 8, 4 and 2 MiB, to stay in the cache | 1.29, 1.46, 1.62 s; on 4 nodes 1.57, 1.82, 2.19 | **Wrong guess.** Smaller is slower. |
| Batches of 8, 16 and 32 MiB | 1.87, 1.72, 1.89 s; on 4 nodes 2.33, 2.26, 2.61 | Left at 8. |
| Prefetch to the second-level cache; 3 or 20 rows ahead; slabs of 96 or 384 cells | 1.38 against 1.30 s; 1.72, 1.97; 1.99, 2.02 against 1.87 | None kept. |

## Cut-offs where the network is cheap

They win on loopback too (the last column above), since owners hold and select less. So the coordinator does not turn them
off. They lose only on data that passes them whole, which no plan can foresee. A reader therefore watches what each tile's
cut-offs save, and drops those that save under a sixth over 24 pieces (87856f9). From `make bench-shapes`, as the time with
cut-offs over the time without, on 4 nodes:

| | noise | rain | 95% missing | trend | daily chunks | packed 4-D | small grid | 96 MiB |
|---|---|---|---|---|---|---|---|---|
| 90th percentile, before (69d886e, one run) | 0.46 | 1.11 | 1.41 | 0.41 | 0.71 | 0.81 | 0.97 | 0.33 |
| now | 0.44 | 1.08 | 0.99 | 0.42 | 0.72 | 0.70 | 1.01 | 0.43 |
| median, before | 0.90 | 1.40 | 1.62 | 0.75 | 1.00 | 1.23 | 0.96 | 0.55 |
| now | 0.89 | 1.25 | 1.13 | 0.81 | 0.97 | 1.02 | 1.02 | 0.69 |

## What is left

- **90th percentile**, of 19 CPU s at a2b95cf: the sieve 3.9 (a third of it waiting for its input), the copy out of the page
  cache 2.7, the owner about 5, waking threads 1.3, copies 0.9.
- **Rechunk**, of 51 CPU s: zstd 19, three copies 9.5, reading 3, clearing pages 3. Five times Dask would allow 36 in all.
  Assembling a chunk in bands, straight into the compressor, would save a copy and 3.5 GB. It was not built.
- **A regression was suspected, and not found.** a2b95cf ran the main job in 1.24 to 1.29 s when warm, and 87856f9 in 1.8, but on different guests.
  Batches that start small (9a4ba0f) came between them, and small batches are dear here. The two were not timed side by side.
  We looked for it on the **busy** development machine (16 pinned cores, load about 23, three alternating runs, the whole
  command). 21ed671 took 1.23 to 1.31 s on one node and 1.41 to 1.58 s on four, against the baseline's 1.48 and 1.53 s (and
  a cold 7.1) and 1.91 to 2.15 s. Ordering twice as many batches ahead changed nothing: 1.27 to 1.30 and 1.57 to 1.60 s.
- Without cut-offs the 90th percentile is slower than the median, and keeps half of the cores busy. Merging tails is the suspect.
- Under 96 MiB both ways were slower in the last run (0.97 and 2.25 s) than at 69d886e (0.54 and 1.61), again on different guests.
- Folding a mean is still 2 GB/s a core, and a file's checksum still has no vectors chosen at run time (1 CPU s of a rechunk).
