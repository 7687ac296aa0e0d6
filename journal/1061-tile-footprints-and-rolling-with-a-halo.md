# 1061: Tile footprints, and rolling windows with a halo

Subsystem: Plans and the planner

Supersedes the rule that a rolling window holds whole series, and the whole tiles of [journal 161](161-a-bootstrap-that-stores-no-days.md) for such windows.

## The problem

The planner's invariant was that each selected element lies in exactly one piece. So a rolling window got whole series. A mean of 24 hours over 45 years at a quarter of a degree was one sub-shuffle of tiles of 3 x 3 cells, and asked for nodes of 18.5 GB. A lost node could cost all of it. Stencils and regridding would meet the same wall.

## The choice

**Each tile receives each element of its footprint exactly once.** A footprint is the tile's *core* and a *halo*. Cores cover the selection once, and footprints may overlap.

- `Tile::region` is the footprint. The routes, the sizes of blocks, the owner's check of its pieces, the version hashes and the seal already followed that field and `inputs_of`, so nothing in the shuffle changed. `elements` counts an element once for each footprint.
- `Tile::grouping(0)` is the core. The encoder and the tile operations already asked for a grouping, so only the function of a series sees both.
- A function of a series states its `reach`. A running sum reaches everywhere, and no tile is shorter than its halo, so whole series are the same rule and no longer a case of their own.
- An axis is cut into sub-shuffles where the chunks that both sides read are cheap. For a halo of 0 that is the old rule, so other plans are unchanged.
- If an aggregate by periods follows on the tile, tiles end between periods, and never hold only empty ones.

| 45 years of 721 x 1440 hours | Sub-shuffles | Tile | Chunks read | Least memory | Spill |
|---|---|---|---|---|---|
| `rolling(time=24).mean()`, 1d1c6d4b | 1 | 394,488 x 3 x 3 | 394,488 | 18.5 GB | 683 GB |
| with a halo | 386 | 1,024 x 61 x 62 | 403,343 | 188 MB | 0 |
| Rx5day from hours, 1d1c6d4b | 46 | 16,437 x 15 x 16 | 428,688 | 2.1 GB | 927 GB |
| with a halo | 47 | 1,461 x 37 x 38 | 429,448 | 1.2 GB | 0 |

These are the planner's estimates. Nothing was timed. A tile is 32 halos long, so halos add about 3% to what is sent, and at least 1,024 steps, so that a short series is one chunk as before.

## Options

| Option | Against it |
|---|---|
| Repeat the halo with a `View`, as the windows of a climatology do | Each tile's halo is read again, and not only each sub-shuffle's. The result's axis would not be the stage's. |
| Keep `region` as the core, and add a field for the halo | Every count in the shuffle would have to learn of it, and one that did not would pass the seal wrongly. |
| Keep `region` as the footprint, with the result's `chunk_shape` | Written first on paper. The encoder of coalesced shards takes a tile's cells from its region, and would have written chunks beyond the array's edge. |
| Give the periods of a rolling sum a stage of their own | It stores the series as `float64`, which journal 161 removed. |

## What the simulation found

Seeds 28 and 257 of `--draw windows` failed: the *last and smallest* sub-shuffle of a later stage did not fit a node that the estimate had accepted. Its files were shorter, so more of them went into a batch.
Each was given the room of the array's longest file, and each takes a request. Any intermediate output with unequal files had that fault. Buffers now follow the files that a task reads, and the estimate also looks at the sub-shuffle with the smallest chunks.
The first fix alone cured seed 28 and not 257. With both, seeds 0 to 899 pass.

## What is left

`AxisSlice` has a halo for each axis, but lowering gives one only to the axis of a series. A window of several dimensions needs a `TileOp` that drops the halo along each.
Sparse weights need a footprint that is a list of ranges, one for each tile, in place of a fixed halo: `AxisSlice::footprint_of` and `tiles_of` are the two functions to generalise.
`diff` and `shift` are selections and a map, and never held whole series.
