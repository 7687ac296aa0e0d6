# 1702: The figures of 0.7.0

Subsystem: The shuffle, and its speed

Kind: measurement

These are of f85d6c82, on 32 virtual cores of an AMD EPYC that ran nothing else. [Speed](../docs/speed.md) has the commands and the runs. All four targets with a number are missed.

| | Target | Measured |
|---|---|---|
| The main job over its bare decoding, with zstd | 1.4 | 2.1 (2.34 s over 1.13 s) |
| A rechunk, times as fast as Dask P2P | 4 | 1.8 (7.14 s beside 12.67 s) |
| p95 of the waits, with one node lost (seed 43) | 1.15 | 6.25. The model's best order gives 4.95. |
| The same, with a quarter of the nodes lost (seed 48) | 1.4 | 5.59. The model's best order gives 4.18. |
| Precomputing never makes a day worse | | It held on both days: p95 was 4.05 and 1.72. |

- The medians of the three jobs are 4 to 6% below those of 1d1c6d4b (0.6.0), but the ranges overlap, so we claim no gain. The quantiles take a tenth more memory.
- On both days the store was busy for 97% of the time, and the cores for 19%. None of the model's orders comes near the targets for waits.
- Days differ much. Development versions gave a p95 of 4.0 and 3.9 on seeds 41 and 45, where the model gave 2.2 and 2.9.

## What failed

We built 8029ac9 with Cargo alone, and it refused the `--cache=0` that the benchmark passes. We had overlooked that `bench/build.sh` wraps old binaries for that reason. So there is no figure beside 8029ac9.
That attempt left one run of each job with e03288d4, on seed 170201: 2.65 s for the percentile, 2.86 s for the median and 7.41 s for the rechunk. Bare decoding took 1.08 to 1.34 s.

## Not measured

The busy day of 0.6.0, the next day (target 0.3), and the main job with Blosc (target 2.2). The sweep was not repeated after the gains of journal 1762.
