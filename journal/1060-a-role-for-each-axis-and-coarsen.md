# 1060: Grouping any axis: a role for each axis, and `coarsen`

Subsystem: Plans and the planner

## The problem

An aggregate had one grouped axis, in three fields (`time`, `grouped`, `keyed`) that had to agree with a fourth (`roles`). It was called `time` even when it was latitude.
A user's function repeated all four, and so did `Shuffle` and `LoweredStage`. A review counted about 20 files that `coarsen` would touch, though the kernels already had groups for each axis.

`time` also meant two things: the axis that is grouped, which is part of the answer, and the slowest axis in the numbering of sub-shuffles, which is not.

## The choice

- A node has one `Role` for each axis of its input: `Kept`, `Collapsed`, `Intervals(axis)` or `Keys(id)`. Intervals are consecutive groups: periods or blocks.
  Pushing a selection down, and computing only a part, ask only for their extents, so both worked for blocks without a change.
- The *outer* axis is chosen when the plan is lowered: the one with keys or periods, or else time. Only there may branches of one stage differ, as a yearly mean and a monthly maximum do.
  Blocks are part of the shuffle's identity, so aggregates share a read only if their blocks are the same.
- An axis of blocks is tiled as if it were a kept axis of the *result*, with an element as large as a block. The rules that shrink and lengthen tiles then apply as they are.
- A coordinate along such an axis becomes `CoordinateOrigin::Means`, which the writer evaluates. The planner gets the labels of the index from the same function, `Labels::block_means`, so `sel` and `resample` can follow.

## Options

| Option | Against it |
|---|---|
| Blocks as keys (`index // length`) | Keys are sorted into sections, at most 65,536 groups, and the kernels take one keyed axis. |
| Tile in elements, and round up to whole blocks | A tile that was shrunk to 75 x 75 grows again by any factor, if a block is long. |
| One table for periods and blocks | Nearly every reader of a period wants its frequency, which a block lacks. Only the extents are common, and `Graph::extents_of` gives those. |
| Python computes the mean coordinates, and assigns them | A saved plan would keep the labels of the day on which it was made, and a curvilinear grid would travel in the request. |
| Exact means of labels | xarray rounds a `float32` latitude at each addition. Labels that differ in the last bit do not align, so `block_means` adds as NumPy does. With several dimensions NumPy's order differs, and so may the last bit. |

## What differs from xarray

- Mean dates are exact to a microsecond. xarray goes through `float64` nanoseconds, and cannot pad cftime's dates at all.
- With padding, `skipna=False` is refused, since xarray makes the last block and its label NaN. So is `any`, for which xarray's padding is true. Padded integers stay integers.
- Bounds along a coarsened dimension are dropped. Their mean would bound nothing.
- A coordinate of text, or of dates with a missing one, is dropped unless it is the index. An index of text is refused.

## What was nearly missed

The recipe of a NetCDF series took any aggregate that keeps time and has no `grouping` to work step by step. Blocks of times count from the start of the selection, so a year alone has other blocks than the same year in a longer run. They now count as using all their times.

A further aggregate on the tile assumes that the branch has left one cell of each other axis that it reduces. With blocks it has not, so that aggregate gets a stage of its own.

## Not done

Keys on one axis do not go with keys or blocks on another, because `Tile::keys` is one axis, and a tile folds the further keys into it. `groupby_bins` needs only keys that may leave elements out.
