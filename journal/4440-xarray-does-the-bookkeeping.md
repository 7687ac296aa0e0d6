# 4440: xarray does the bookkeeping, on a stand-in

Subsystem: The Python client and the command line

**The problem.** Of 41 studies typed as for xarray, six stopped at a line that changes no value: `x.attrs[...] =`, `ds["w"] = weights`, `reset_index`, `merge`.
Each such method had been written by hand, with its own reading of xarray's arguments.

## Finding out what a call has done

| Option | Verdict |
|---|---|
| Run the call on the template, and send all coordinates of the outcome | Rejected. A renamed time axis would stop following its source, so a saved plan could not run on a longer archive. |
| Compare the template before and after, by names and values | Ambiguous. On a square grid, `rename(x="y", y="x")` looks like a transposition. |
| Give each axis of the template's zeros a stride of its own, and read the strides afterwards | Not built. Axes of length 1 lose their stride, and a stray `reindex` would allocate the whole array. |
| **Mark everything** | Chosen (`api/stand_in.py`). A variable is a duck array that knows its name and refuses to be read. A coordinate has its former name in its `encoding`, which xarray keeps for as long as it keeps the values. Each dimension has a coordinate of no bytes, whose dimensions afterwards say whether it was renamed, squeezed or split. |

`api/bookkeeping.py` carries the difference over with the planner's `relabel` operators, sends the coordinates that are still missing, and refuses if one has not arrived.
A method is then one line. `transpose`, `squeeze`, `expand_dims`, `swap_dims`, `rename_vars`, `rename_dims` and `reset_coords` moved onto it.
`Dataset.rename`, `drop_vars` and `assign` of lazy arrays did not: they must work on a Dataset that has no template, because a variable cannot be read or two disagree.

A wrong guess: a coordinate that is replaced could stay until it is, for the sake of its bounds. `swap_dims` to a coordinate that was cut from two dimensions then met the old one. It stays only if it keeps its dimensions.

## Who sees a change in place

Journal 1040 refused such changes, since all who share a variable would have to be tracked. `t -= 1` has since needed that anyway.
xarray 2026.12 was probed with 18 statements between `t = ds.t` and `t.attrs["a"] = 1`. The change reaches `ds` after `del`, `drop_vars`, `coords[...] =` and `t.name =`, and not after `ds["w"] =` or `update`, which copy the metadata and share the values. So the two are tracked apart.
xarray also shares coordinates with whatever was reduced from an array, and a Dataset's attributes with its `isel`. That is not copied: what was derived earlier does not change.

`attrs` is a dict that hands each call to its owner, who repeats it on the present attributes. Writing the whole dict back would let an older handle undo a newer change.
Methods that had nothing to do, such as `chunk()`, returned `self`. They now return a copy.

## `encoding`

It is a note on a node, found through selections and renamings. As a field of `Variable` it would have outlived `sum`, and packed a total with the scale of one day.
The source's chunks are shown, since `del x.encoding["chunks"]` is a habit, and are not written unless they are changed.
