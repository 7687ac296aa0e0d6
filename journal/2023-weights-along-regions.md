# 2023: Weights along a dimension of regions are sparse

Subsystem: Reductions, expressions and climate indices

## The problem

`regions` reads its input once ([journal 1620](1620-sparse-weights-at-the-reader.md)). But regionmask's users write `x.weighted(masks * area).mean(["lat", "lon"])`, and that was still a product with dense weights.
For 46 regions at 0.25 degrees it planned 93 times the bytes of a day's input. Nobody had tried that spelling.

| Option | |
|---|---|
| A warning that names `regions` | The code that users have stays slow. |
| Sparse weights only above some size | The last bit of a result would depend on the size of the grid. |
| **Sparse weights wherever they give xarray's answer** | Chosen |

That is a mean or a sum that skips missing values, with finite weights that are not negative, over exactly their dimensions but one that the array lacks. Such a sum is compensated and not exact, so its last bit may differ from 0.6.0's.
The plan now reads 1.11 times the input, of which 0.11 are the weights, and `compute` of that day took 0.4 s for 9.1, in single runs on a busy machine. The random programs draw this spelling too.

Variances, `skipna=False`, and a mean that is also over time keep the product. The last is a ratio of sums, and no mean of the regions' means.

## 50 members of 40 lead times

With a file for each of the 2,000 pairs, `open_mfdataset` made 8,202 operators: a scan, and a check of the labels of each dimension. The limit was 8,192, though 2,048 arrays are allowed. It is now 16,384.
Opening those files took 44 s on a busy machine, since each is described by itself, and their mean 5 s. Files whose labels tell them apart open as one source, and need neither.
