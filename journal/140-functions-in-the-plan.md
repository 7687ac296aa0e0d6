# 140: Where a user's function runs in the plan

Subsystem: Users' functions

## The problem

Researchers have code of their own, which needs whole series. They had to store a rechunked copy, and hand that to Dask.

## Options

Nothing was measured here. The options differ in what they would have changed.

| Where the function goes | Why not |
|---|---|
| A tile operation, like `series` | Those run inside an exchange's `finish`, which does no I/O and cannot be cancelled. The tile would be gathered into a vector, and copied again into shared memory. |
| A reduction in the registry | A reduction must merge partial results. |
| **The end of a stage** | Chosen. The exchange gathers each argument straight into shared memory, and the owner calls the function. Whatever reads its results is a later stage. |

The axes that a function reduces or groups are bound as an aggregate's are, so every kind of `resample`, and `groupby` by one key, came with no code of its own.
A dimension that it makes is one more axis of *layers*, as several quantiles are. One that it resizes is reduced, and made anew with labels that the plan spells out.

## Blocks

`reduce` and `apply_ufunc` promise that cells are independent, so the engine chooses tiles, and the child cuts them into blocks.
`map_blocks` promises nothing: `block - block.max()` depends on the chunks. We first meant to halve those too when memory runs out, and that would have changed answers without a word.
So its tiles are exactly the chunks. They are not coalesced, no selection is pushed through them, and calendar periods that the tiling only approximates are refused.

Tiles and gangs are sized by bytes, and a fit may take a second for each cell of a tiny input. The default gave a small grid one tile on one node.
A function of time now gets about 64 tiles, of at least 256 cells, and a gang as wide as its shards. For the same reason its time does not count towards the [straggler rule](080-one-straggler-rule.md):
tiles of land take longer than tiles of sea on any node. The cost is that a node which is slow only in its function keeps its tiles, until the timeout.

## Left out

- Lazy arguments with different labels along a core dimension, as in a bias correction of two periods. A stage has one set of axes.
- Results that keep a core dimension beside results that do not. They are two stages, and the function runs twice.
- The result cache. A fingerprint is the client's word, and a function may read a file, so no other job may rely on its results.
