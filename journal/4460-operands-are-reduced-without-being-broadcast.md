# 4460: Operands are reduced without being broadcast

Subsystem: Plans and the planner

**The problem.** A map broadcast its operands, and the stage shuffled or joined the result. Four kinds of request paid for the product of their operands' sizes:

| Request | Before |
|---|---|
| The covariance between 360 months of 20,000 cells (58 MB) | It planned to send 22 GB, and was stopped after 90 s. |
| `weighted(mask_3D * coslat).mean()` for 156 countries | 100 times the time of `regions` |
| `abs(f - f.rename(member="other")).sum(["member", "other"])` | 3 times Dask's time. Boxes of all pairs were too large for a reader, so both broadcast operands were joined at the owners. |
| `rolling(time=31).construct("window").dot(weights)` | Refused |

**The choice.** One new reader, `Contracted`, beside that of sparse weights (journal 1620), with which it shares the *source axes*. It reads each operand in its own shape, and has two kernels.
The stage shuffles only results, so tiles, receipts, caches and recovery needed no change. The other two requests needed no new mechanism: regions are `sparse_weights`, and a filter is a function of `series`.

- **`dot`** is a matrix product. The summed dimensions are cut into blocks of at most 8,192 terms, by their lengths alone. Within a block, runs of 256 terms are summed in order with fused multiply-adds in float64,
  and the runs are added in order. The blocks are an axis of the stage, which the ordinary exact `sum` reduces. The error is at most (256 + 32 + 1) roundings, or 3.3e-14 of the sum of the products' magnitudes.
  Boxes hold whole blocks, and vectors hold neighbouring results, so no bit depends on chunks, boxes, nodes or the instruction set.
- **Any aggregate with an accumulator** moves to the readers if its formula is at least 3 times as large as its largest operand. Operands are broadcast in slices of 32,768 elements, which go straight into the usual accumulators.
  The bits are those of the aggregate. So `(a * b).sum()`, `mean`, `cov` and `corr` of different dimensions keep their promises, at 20 to 200 times the matrix product's time for a term.
  Over time the formula must be 16 times as large, and have two series, since a reader needs whole series: a list of thresholds should not make the planner copy an archive.
- **Boxes** start at the stored chunks, and double along the axis that saves most reading. The planner compares rechunking no operand, one, or all.

| Option | Why not |
|---|---|
| A join at the owners that does not broadcast | Each tile would be sent its rows of both operands, which is the same traffic through the shuffle's memory. A projection on a few patterns would shuffle the whole field, where a reader sends nothing. Not built. |
| Exact sums for `dot` | Measured by the second kernel: 0.9 ns a term, against 0.045. |
| `matrixmultiply`, `gemm` or a BLAS | They choose panels, and whether to fuse, by the processor, so bits would differ between nodes. |
| Blocks whose length follows from all the shapes | A regression on a few series would need no rechunk. But `(a @ b)[:5]` and `a[:5] @ b` would differ. |
| Reader's boxes cut along `other`, without a new kernel | 50 members would read each chunk 50 times. |

**Numbers.** The kernels were compiled by themselves at `opt-level=3`, and timed in CPU seconds of one thread on an AMD EPYC whose load was 30 to 60 on 32 threads. They show ratios only.

| Product of float32 | AVX-512 | AVX2 | OpenBLAS, float64 |
|---|---|---|---|
| 1,024 x 8,192 x 1,024, terms consecutive | 45 GFLOP/s | 18 | 30 |
| The same, rows consecutive | 36 | 18 | |
| 4,096 x 8,192 x 10 | 16 | 8 | |

The covariance of 360 months now plans to send 76 MB. Whole studies on 350 to 390 MB, in CPU seconds of the **dev** build, in which no loop is vectorised, in one run each:

| Study | Gridshift | Dask |
|---|---|---|
| Means of countries | 1.7 | 35.1 |
| An EOF by hand | 9.1 | 39.1 |
| A Lanczos filter | 15.6 | 34.0 |
| CRPS of 10 members | 36.5 | 5.9 |

The last is all vector loops, so the dev build says nothing of it. Its 980 million pairs take 1.2 s in the optimised kernel (journal 4461).

**What was nearly missed.** The refusal to sum across a missing file, and the counts of missing values that an update compares, both looked only at aggregates and broadcast operands.
The first now knows the new node. The second counts an operand once, and works out what its copies would have given, so the counts do not depend on boxes.

**Left undone.** An array and its renamed self are two operands: each is decoded, or rechunked, by itself, and a symmetric product is computed in full. A stored `NAME_count` of a formula is a second pass.
Lazy masks of regions take the second kernel, which is dense.
