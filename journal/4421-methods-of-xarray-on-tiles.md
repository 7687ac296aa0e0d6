# 4421: A method that the engine lacks runs as xarray's own

Subsystem: Users' functions

## The problem

`rank`, `polyfit` of degree 2, `cumulative_integrate`, `rolling_exp` and upsampling were refused, and each that we wrote by hand cost hundreds of lines and some bugs. As a user's function they need a grant, a version, a pickle and a trial in a new process, which a remote client has not.

## The choice

`udf/methods.py` has one table, and the code that calls its entries on a block. The engine is built with a copy of that file, so the table that counts is the node's. A plan holds the call as JSON.
For such a call the child gets that file as its loader in place of the one that unpickles, and the plan's `python` and `imports` are ignored: a path of a Python names a program. The node takes its own, which is usually beside the engine.

| Option | Verdict |
|---|---|
| The same pickle, checked by a restricted unpickler | The list of allowed globals would be the whole of xarray. Not built. |
| The table in Rust, and the call in Python | Two places for each method, and the client needs it too. Not built. |
| The node imports the table from an installed Gridshift | A node's Python need not have Gridshift, and might have another version than the engine. |
| Infer the result with `apply`'s trial | It patches xarray to follow units, which cannot be done in the user's process. One call on two cells, and a column `keeps_units`, are enough. The operator is built by the same code. |

Keywords are listed too, since `coarsen(coord_func=)` looks a name up in a module. Accelerators that an entry does not list are turned off, so that an installed numbagg does not decide the numbers unseen.

## What we guessed wrong

- *These methods never mix cells.* SciPy's cubic `interp1d` gives NaN for all cells if one has a NaN, and one infinity spoils all columns of `lstsq`. The answer would have depended on the blocks. For those entries, cells that are finite, have NaN, or have an infinity are computed apart.
- *A result without the cells' dimensions follows from the labels,* as a fit's singular values do. But `weighted(...).quantile` squeezes dimensions of length 1, and with a trial on one cell its stand-in values became the result. A test found it before it was merged. The trial has two cells now, and only `polyfit` may have such results.

## What stays ours

The line of `polyfit`, `differentiate`, linear `interp` and the copying modes of `pad` are maps, reductions or selections. They fuse with their neighbours, need no whole series and no Python at the nodes, and their results are cached. So none was deleted, though we did not time them against the table.
`cumulative` is `rolling` with a long window. `curvefit` takes code, `argsort` an axis, and `groupby(...).prod` a key: they go through `apply`.
