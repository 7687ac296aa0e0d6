# 4480: Keys of groups as data

Subsystem: Plans and the planner

## The problem

A key was text in the plan: runs of group numbers, and for a raster a `take` of every cell. A zonal mean on HEALPix failed from zoom 8 (786,432 cells), with "it is longer than 6291456 bytes".
A computed key was first fetched to the client, so a histogram of an archive was impossible. The detour, a comparison with every bin, costs a pass for each.

## Options

Only the last was built. The others were ruled out by reading the code.

| Option | Why not |
|---|---|
| Sparse weights, with a row for each group | It needs the key in memory, so it gives no histograms. It takes 12 bytes a cell, where a number takes one or two. |
| Broadcast against a dimension of bins, and mask | The cost grows with the bins. |
| A new exchange | It would repeat the pages, the flushing and the coverage check of partial aggregation. |
| **A layer of cells for each group** | Chosen. |

## The choice

`cov` already reads two arrays side by side, and `quantile` already writes layers. So an aggregate with `numbered` groups reads the value and the number of its group, and a tile has `groups x cells` accumulators.
Only the step that finds an element's cell is new. Sums are as exact as any, and the shuffle does not change.

- **Layers run slowest.** A run of elements with one number, as in a region or a composite by time, then stays a run, and takes the vectorised path. Others are scattered one by one, a level of the superaccumulator at a time.
- **Values and numbers share one type,** since the arguments of a reduction do. A number is `float32`, so `float32` values keep their type, and integers become `float64`. A map's result falls back to plain `float64` if its expressions differ at all,
  which would have changed how a mean of `float32` compares. So the number passes through a `where` with the value.
- **Bins are a step of an expression.** Each is a closed interval, with `nextafter` for an open end, so edges, `IntervalIndex` and listed labels are one case. The step guesses the bin as if all were equally wide, and searches only if that fails.
- **Several keys** are one number, which Python splits afterwards.
- **Arithmetic** with a raster or a large key picks each cell's value by a sparse matrix.

A median needs a group's values together, and `first` their order. Those still list the cells in the plan, so `regions.py` stays, against my first plan. So do small keys, for which listing keeps integers and skips chunks outside all groups.

## Empty groups

xarray has three answers. For a group without elements, and for one whose values are all NaN:

| | count | sum |
|---|---|---|
| without flox | NaN, 0 | NaN, 0 |
| flox, bins in memory | NaN, NaN | NaN, 0 |
| flox, a key in Dask | NaN, NaN | 0, 0 |

A key in memory keeps the first, as before. A lazy key has the last: telling the two kinds of group apart would take a second count. That was wrong, and journal 4650 undid it.

## What went wrong

I first numbered keys in memory with xarray's own `factorize`. It also lists the members of each group in a Python loop: 9.6 s for 12.6 million cells under a profiler. pandas alone takes a fraction of that.

## Numbers

Single runs on a busy machine, in CPU seconds for building and running together. Gridshift is a debug build, without vectorised loops, so these only bound its cost. Dask has flox, and both have four threads.

| Request | Input | Gridshift | Dask |
|---|---|---|---|
| Mean rain in 8 bins of water vapour, zoom 10, 16 steps | 1.6 GB | 12.4 | 21.2 |
| Zonal mean over the ocean, zoom 10, 16 steps | 0.85 GB | 15.9 | 23.8 |
| Rank histogram of 10 members | 0.7 GB | 6.7 | 10.7 |

Zoom 11 runs too. Variances by 60 and 300 groups, over four sets of dimensions, had the same bytes in memory, on one node, and on two nodes of 400 MiB.
