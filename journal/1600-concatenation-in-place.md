# 1600: A concatenation is one input, whose chunks are boxes of its parts

Subsystem: Plans and the planner

## The problem

Ensembles, and a historical run with its scenario, need several arrays as one. A map could read 32 arrays, all at once, and a plan could have 256 steps.
Real parts differ in format, chunks, packing and order of axes, and many are expressions, such as `tas - 273.15`.

## Options

None of the first three was built. They were ruled out on paper.

| Option | Against it |
|---|---|
| Copy the parts into an intermediate array | It writes and reads the whole input once more. |
| A map that chooses among padded operands | Each box reads, or at least has a buffer for, all 50 members. |
| A `SourceArray` made of several descriptors | It has no place for selections, expressions or earlier stages, so `to_dataarray` of normalised variables would be copied. |
| **An input whose origin is a list of parts, each with inputs and an expression** | A task's arrays no longer match its inputs one to one. |

## The choice

To a stage, a concatenation is a stored array. Along its axis it has the boxes of each part in turn. Along the others it has the edges that all parts share, or the grid of one part if that reads less.
Each part is read by the `MappedSource` that maps already had, which aligns chunks, transposes, broadcasts and decodes. So the new reader only routes a chunk to its part.
If all parts have one encoding, their stored bits pass through, and a whole chunk is decoded straight into the batch.

A task has an array for each *leaf*, and lists only the parts that it reads. Versions, the caches and the dependencies between stages needed only that word changed.

A range is pushed down to the parts that it overlaps, and so is a list that visits each part once. A list that goes back and forth, as the sections of a climatology do, is a view of the whole.
Splitting that into parts would give each stretch its own copy of a descriptor.

The engine does not concatenate coordinates. Python lets xarray do that on the templates, and assigns the result. So `coords`, `compat` and `join` are xarray's own, in whatever version is installed.
The price is a call of the engine for each part, and a digest that pins each part's labels. A first draft pinned only dimensions. Then `concat([x.isel(time=-1), y], "time")` would have put
a newly appended step under the old date, so the digest of `...` now covers selected elements too.

The simulation found the other price. Assigned labels stay in the schema, so the node had no dates, and a plain copy got a tile for each hour: three of 80 seeds did not end in time.
A concatenation now adopts the dates that it is assigned.

The limit of 256 operators protected the planner's stack, so it now bounds the depth. A plan may have 8,192.

`xr.concat` itself cannot take lazy objects: it tests for its own two classes, and has no hook.

## Measured

`python -m bench.speed.combining FOLDER`, in seconds from opening the stores to the stored result. Dask has flox and zarrs.

| Job | Gridshift | Dask, the stores' chunks | Dask, longer chunks |
|---|---|---|---|
| The mean of 50 members, 1.9 GB | 5.2 | 12.8 | 6.3 |
| Their spread | 3.8 | 33.0 | 9.2 |
| A historical run with its scenario | 1.15 | 20.9 | 5.1 |
| A forecast's error at 40 lead times | 3.2 | 10.0 | 4.5 |

**These are single runs,** on four reserved cores of a busy machine, with a build that had no link-time optimisation. They precede journals 1602 and 1603, which changed how the last job is planned.
