# 4481: Lazy and large coordinates

Subsystem: Plans and the planner

## The problem

An assigned coordinate was a literal in the plan, so `assign_coords(lat=...)` failed from HEALPix zoom 9, and a computed array could be no coordinate. Most such coordinates never reach a result: they are grouped by, or compared, and then reduced away.

## Options

| Option | Why not |
|---|---|
| Attach coordinates, as large operands are | The planner returns all coordinates with each description, so 200 MB would go there and back for each step. It does nothing for lazy ones. |
| Keep them on the Python object | Each method that builds a new object would have to pass them on, and one that forgot would leave stale labels. |
| **Note them on a node, and follow them through later nodes** | Chosen. |

Only the last was built.

## The choice

`carried.py` has one rule for each operator that moves elements. An operator without a rule that names one of the coordinate's dimensions marks it as lost, and the result is refused: a coordinate is never left in the wrong order.
NumPy makes selections by position of values in memory. Other steps are repeated by the engine, and only if the values are needed. A coordinate that reaches a stored result is one more output of the job, and the writer lists it in the `coordinates` attributes.
xarray also reads a group's own `coordinates` attribute, which I tried first. The writer rightly strips arrays from that.

An operand such as `ds.lat > 0` has the mesh's index too. If that equals the lazy array's, it is left out, and the dimension is pinned.

## What went wrong

- I ran the random programs with every coordinate taken for a large one. Weighted means, `diff` and `stack` lost theirs, and a DataTree refused them.
  One difference is left: if one operand carries a coordinate and the other stores different values under its name, xarray drops both, and we keep one.
- The view behind `.coords` asked each coordinate for its values, and so computed a lazy one: 24 CPU seconds to build a rank histogram. All answers were right, so only a timing showed it. A test now forbids it.

## What the time was

`mean("time").isel(cell=map)` on zoom 10 had taken 26 times as long as with Dask. I suspected the `take` of 64,800 scattered points. Nearly all of it was describing the array, three times, each with 12.6 million labels of `cell`.
Their digest formatted two strings for each label. It now writes the same text into one buffer, so saved plans keep their digests. Plain `int64` labels skip the general decoder, and a description leaves out the data of large literals.
The labels of `coarsen` allocated three vectors for each cell, and now none. A lazy key needs no description of the whole array at all.

In a debug build, the engine's share of building that request fell from 10.3 to 2.5 CPU seconds, and of `groupby_bins` by a lazy key from 9.2 to 0.4.

**What is left:** each description still reads the index twice, compresses it, and hands it to Python. Sending it only if its digest is new would save about two thirds of that (estimated).
