# 2001: Powers, exponentials and rolling extremes in vector loops

Subsystem: Reductions, expressions and climate indices

## The problem

I wrote 33 requests that the sweep lacked, and timed each once beside xarray on Dask's threads, on 0.9 GB and eight cores. They had masks, boxes, stations, shifts, stacking, bins, levels and other layouts.
One was slower than the peer: `t2m ** 0.286` took 2.0 s for 1.0. A formula with `exp` took 0.55 for 0.85, and a rolling maximum 1.12 for 1.61. Both were bound by scalar code.
The others above 0.65 were a month of maps (0.07 for 0.08), three requests on time series, which are bound by zstd, and a stored `cumsum` and `roll`.

## Powers

Every machine must give the same bits, and no value may change. That rules out the system's library, and a vector library's other roundings.

But a result in `float32` keeps only 24 of `libm`'s 53 bits. So a polynomial estimates it to 1e-13. If all within 1e-11 of the estimate rounds to one `float32`, that is the answer.
Otherwise `libm` is called, for about one value in 4,000 and for NaN, zero and extremes. Tests compare the bits on every instruction set, and check that the error is under a hundredth of the margin.

| User core-seconds, with 0.7 of reading | `libm` | Horner's rule in a loop over `1..=12` | Even and odd terms from an array |
|---|---|---|---|
| `t2m ** 0.286` | 13.4 | 15.6 | 1.7 |
| Vapour pressure | 3.7 | 6.0 | 2.0 |
| `log` | 1.5 | 1.3 | 1.3 |

My first version was slower than `libm`, and I did not find out why. I suspect that the inclusive range kept it from being unrolled. Results in `float64` and the trigonometric functions still call `libm`.

## Rolling extremes

Each series went through a monotonic queue by itself, with a branch for each value that no processor predicts. They now go row by row, as sums do, with the algorithm of van Herk, Gil and Werman
on integers in the order of `total_cmp`. A test compares the bits with the queue's. A maximum of 24 hours went from 7.1 to 2.2 user core-seconds.
