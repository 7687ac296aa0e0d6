# 1603: Selecting by arrays of several dimensions, and stacking

Subsystem: Selections, labels and coordinates

## The problem

`sel(time=init + lead)` gives one stored axis an index for each pair of new positions. A `View` has a list for each axis, and cannot say that.

## Options

**A take for each row, concatenated** (commit 3ef5c2b2). It needed nothing of the engine, and suited 40 lead times. But each row read its chunks by itself.
For the nearest cells of a grid of 300 rows that is 300 reads of the input, and after `mean("time")` it is 300 stages, since each take is pushed below the mean.
The forecast of `bench/speed/combining.py`, 0.75 GB beside an analysis in chunks of 30 days, planned 5.9 GB of reads, because the rows' chunks lay across the forecast's.

**One take of all points, and an axis that is split** was chosen. A box of whole rows, or a part of one row, is a stretch of the list, with its elements in the same order. So the reader only renumbers a box.
It is a concatenation of one part whose axis the stage sees as several. A selection along those is a view of it, and is not pushed further down.

## The MultiIndex

`stack` is a take of points, and `unstack` a take, a split and a mask. Zarr and NetCDF cannot hold a MultiIndex.

| Option | Against it |
|---|---|
| Refuse `stack` without `create_index=False` | Nearly all code leaves that out. |
| No labels | Two stacks of different grids would be subtracted by position. |
| Hashes of the tuples as a stored index | `idxmax` and `sel` would take them for numbers, and users would find them in their stores. |
| **Labels of text that only the planner has** | `compute` must find the levels in the graph. |

A first draft made the index with `set_index`. That sorts the levels, and `unstack` then turned descending latitudes round. They now keep the order that they had before `stack`, as in xarray.
