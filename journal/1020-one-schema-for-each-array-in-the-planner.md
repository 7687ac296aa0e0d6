# 1020: One schema for each array in the planner: dimensions, their order, and coordinates

Subsystem: Plans and the planner

**The problem.** Three places decided an array's labels: binding knew the axes, the Zarr writer guessed which of the source's coordinates
"lie along no reduced dimension", and Python's `Form` patched the result after reading it. So a store differed from `compute()`, and each
coordinate that xarray drops needed a rule in one or two of them. Journals 672, 675 and 703 record seven differences that were left open for that reason.

**The choice.** Each array of a bound plan has a `Schema` (`crates/plan/src/schema`): its dimensions in order, and all its coordinates. Each operator
changes it by one rule. The writer reads what the schema refers to, and decides nothing but the names of the bounds of periods.

## Where the schema lives

| Option | Verdict |
|---|---|
| On each node of the compute graph, as in DataFusion | Rejected without building it. Nodes are merged when they are equal, and selections are pushed through them. With names and coordinates in the key, `x.mean()` and `x.rename(...).mean()` would be two reads, and every rewrite would have to rewrite coordinates. |
| Beside the node, with a link from each dimension to one of its axes | Chosen. Renaming, transposing, squeezing and assigning labels change no node, so they cost nothing, and share cached results with the plain request. |

A node needs the shown names or labels in four cases: operands whose nodes name one dimension differently, a grouping or `idxmax` on assigned labels,
a new dimension whose name a hidden axis has, and a user's function. `links.rs` then rewrites the node by a take of all elements, which the planner could
already push down. That reads through a view, which is slower than a plain box, but only in those cases.

## Coordinates that operands disagree about

xarray keeps a non-index coordinate only if all operands that have it agree, and that takes their values. The planner does no I/O.

| Option | Verdict |
|---|---|
| Read all coordinates before planning | Rejected: `area(lat, lon)` is 1 GB at full size, and most requests never compare it. |
| Compare references, and drop the coordinate if they differ | Rejected: it loses `height = 2` from the difference of two models, which is the commonest case. |
| Let the planner ask its caller, and plan again | Rejected: a second protocol for one question. |
| Make "what these have in common" an origin like any other, and let the writer compare | Chosen. Equal references need no comparison. Later selections apply to the outcome, as in xarray, so two `area`s that differ anywhere stay dropped at a point where they agree. |

The cost: the planner knows a coordinate's dimensions before it knows whether it exists. If `a` and `b` disagree about a coordinate along `lat`, and `c` has a
scalar of that name, then `(a - b + c).mean("lat")` lacks it, and xarray has `c`'s. It can lose a label so, or repeat one along a further dimension, and never gives a wrong one.

## The order of dimensions in a store

| Option | Verdict |
|---|---|
| Transpose each tile at its owner | Rejected: a copy of each tile, in all three encoders and in streaming, and cached chunks could not be copied. |
| Zarr's `transpose` codec before `sharding_indexed` | Rejected: zarr-python then warns, and reads whole shards. |
| The `transpose` codec inside the shard | Chosen. A chunk's bytes stay as they are. Only the keys and the order of a shard's index change, so the cache key has that order, and only where it changes bytes. |

A squeezed axis has chunks of one element, so leaving it out changes only keys.

## What was guessed wrong

- Two coordinates that are equal once broadcast were first merged into one with the dimensions of both. xarray keeps the first as it is. Random plans found that at seed 203.
- Bounds were first left out if another variable had their second dimension. Now only a labelled dimension counts as foreign.
- Attributes keep their order in `zarr.json`, so adding `coordinates` last changed the main job's metadata. It is added where it was.

Of 900 random plans (`tests/support/fuzz/plans.py`), 899 store what xarray computes. Seed 770 repeats a coordinate, as described above.
All recorded results keep their bytes.

## What stays as it was

- The command line keeps a dimension of which one label was selected, has `quantile` first, and keeps scalar coordinates beside a quantile. Its users read Zarr
  with other tools too, and gain nothing from xarray's accidents. Python asks for those with `squeeze` and `like`.
- Attributes were already held by reference, as derivations. They moved into `schema/`, and gained one step for edits.
- `groupby("time.year")` is planned as yearly periods where no year is missing, so it shares results with `resample`. Python did that before, and called the years `time`.

This supersedes journals 672, 675 and 703, and the writer's part of 135, 136 and 307.
