# 054: Making a mean faster than a percentile

Subsystem: The shuffle, and its speed

## The problem

A yearly mean needs one addition for each value, and was no faster than an exact p90. A profile and the bytes sent showed four causes.

1. Every value was copied, widened to `f64`, counted, and split into a 128-bit bin, in five passes.
2. With input chunks of 8 MB or more, a reader added one hour at a time. Each hour was then a pass over accumulators six to ten times its size, from main memory.
3. A partial sum was carried into digits and written cell by cell: 13 bytes a cell, and a tenth of the time.
4. Memory is reserved for the worst case, which was 233 bytes a cell for `float32`. Where that did not fit, readers sent every value.

## What was done

| Cause | Change |
|---|---|
| 1 | Up to 16 time steps of a cell are summed in registers, straight from the stored bytes (`aggregate/presum.rs`). For `float32` that is exact if their exponents differ by at most 25, which the same loop checks. Packed 16-bit values are split into two parts that each sum exactly. Other values go one by one. |
| 1, 4 | A sum is a floating-point expansion in front of a Kulisch accumulator that is only as wide as the variable's type needs (`aggregate/superaccumulator/`). The worst case is 69 bytes a cell, and usual data touches 16. |
| 2 | A reader that aggregates reads four chunks at once, if memory is ample. |
| 3 | Partial aggregates travel as frame-of-reference columns of 64 cells (`aggregate/column.rs`): about 5 bytes a cell. The number of batches is a whole number of waves over all processor turns. |

Sums are still exact and rounded by the same code, so no result bit changed.

## Measurements

Processor seconds of all nodes, user + system, in single runs on a machine with a load of 25 to 50 on 32 cores. The input is uncompressed, from
`bench/fields.py`, in memory. Most of a mean's system time is the copy out of the page cache. "Before" is 53f8844.

| Input | Nodes | p90 | Mean before | Mean after | Sent by the mean, before and after |
|---|---|---|---|---|---|
| A year of 300 x 600, `float32` | 1 of 4 threads | 4.2 + 5.9 | 3.3 + 1.7 | 1.8 + 1.8 | 0.8%, 0.2% |
| The same, packed `int16` | 1 of 4 threads | 3.4 + 4.7 | 3.3 + 1.2 | 1.6 + 1.1 | 1.6%, 0.4% |
| The same `float32`, 128 MiB a node | 4 of 1 thread | | 12.7 + 6.8 | 2.0 + 1.9 | 100%, 0.3% |
| Two months of 975 x 1875, 3 GiB a node | 3 of 1 thread | 14.3 + 12.4 | 17.5 + 5.5 | 5.5 + 4.4 | 3.5%, 1.3% |
| The same, 1 GiB a node | 3 of 1 thread | | 24.0 + 11.4 | 6.1 + 5.2 | 101%, 1.3% |

A variance of the first input went from 6.2 + 2.0 to 5.3 + 1.8. Chunks read at once, on the fourth input:

| 1 | 4 (chosen) | 8 | 16 |
|---|---|---|---|
| 12.8 + 4.7 | 5.5 + 4.4 | 4.8 + 5.1 | 4.2 + 6.0 |

Beyond four, the system time rises by as much as the user time falls, probably for the first touch of the larger buffers.

The reader's loops alone (`cargo bench -p gridshift-reduce`), in GB/s of input on one core of a very busy machine:

| | Mean | `int16` | `float64` | 10 x 10 tiles | Time innermost | Variance | Maximum |
|---|---|---|---|---|---|---|---|
| Before | 3.9 | 1.7 | 6.2 | 1.3 | 1.5 | 1.8 | 7.1 |
| After | 11.9 | 3.8 | 6.0 | 2.3 | 1.2 | 2.1 | 5.5, 6.6 |

`float64`, and chunks with time as their innermost axis, are not summed in registers, and gained nothing.

## On quiet machines, and on several

At 1410c94, in turn, every run, in seconds. On one machine the input is 12.6 GB stored with zstd, and all of each answer was checked. On the VMs it is
50.5 GB of `synth://`, and every count and 400 cells were.

| | p90 | Mean | Times as fast |
|---|---|---|---|
| One node of 16 cores | 2.65, 2.50, 2.27 | 2.02, 1.79, 1.87 | 1.3 |
| Four nodes on those cores | 2.85, 2.44, 2.51 | 1.89, 1.71, 1.69 | 1.5 |
| 8 one-core VMs | 15.82, 16.07, 17.43 | 5.28, 5.31, 5.46 | 3.0 |

On one machine 1.1 s of either is zstd's. On the VMs the mean sends 1.0% of its input, and the p90 10.8%.

## What was not done

Readers still send every value when 69 bytes for each cell of a sub-shuffle exceed a third of a node's memory: above about 17 million cells at 4 GiB.
A p90 is then the faster. Reserving only the usual 16 bytes would move that limit fourfold, but a tile whose sums overflow would have to be read again,
so the time and the bytes read would depend on the values. It was not built.

## What it broke

Smaller accumulators made long batches the usual case, and a fault test then failed: thirteen kills of a lone node all fell in one batch of
1,098 chunks, whose crash markers blamed a healthy chunk. A marker for each round would not do, since the kills then fall in the same few
rounds. So a sub-shuffle that is sized after two failures uses short batches if they fit, and sends its values. An attempt that already runs
keeps its long batches, so six crashes of readers that all hold the same one still fail the job.
