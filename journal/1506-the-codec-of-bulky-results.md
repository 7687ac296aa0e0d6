# 1506: A result of nearly its input's size gets Blosc, also in float64

Subsystem: Zarr, codecs and CF conventions

## The problem

zstd was the default for results of 8 bytes, since it makes them smaller. For a mean of three hours and a rolling mean it was about half of all processor time.

## Options

The share of the size that is left, and MB/s on one core, on the benchmarks' fields:

| | zstd 1 | Shuffled LZ4 | Plain LZ4 | zstd -5 |
|---|---|---|---|---|
| Means of three hours | 0.36, 331 | 0.54, 793 | 0.56, 592 | 0.61, 443 |
| Rolling means | 0.47, 309 | 0.56, 771 | 0.68, 545 | 0.75, 500 |
| float32 as float64 | 0.25, 417 | 0.27, 3,587 | 0.50, 760 | 0.41, 430 |
| Logarithms | 0.69, 432 | 0.75, 3,437 | 0.96, 1,604 | 0.90, 1,124 |
| Running counts | 0.12, 526 | 0.11, 3,449 | 0.30, 1,305 | 0.17, 659 |

## The choice

Shuffled LZ4 where a tile has at least 32,768 cells, and at most 16 input elements for each. A daily mean and the main job keep zstd, which costs them little.
The price is up to half more disk. `codec="zstd"` has the old size.

With it, a node of over 4 GiB keeps allocations of up to 16 MiB in its heap. A mean of three hours had 400,000 page faults.
