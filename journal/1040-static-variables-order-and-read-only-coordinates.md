# 1040: Static variables, the order of variables, and read-only coordinates in a lazy Dataset

Subsystem: The Python client and the command line

**The problem.** Scripts that ran the same code on xarray and on Gridshift found four silent differences. `"level" in ds` was false. Variables were
sorted by name. `ds.lon.values[...] -= 360` was accepted and ignored. A request that named `time` dropped the land mask.

## Edits of a coordinate

| Option | Verdict |
|---|---|
| Let the edit take effect: remember each coordinate that was handed out, and compare it at the next step | Rejected. In xarray an edit also reaches arrays that were taken from the Dataset before, so all of those would have to be tracked. |
| Only make the NumPy array read-only | Misses `.values = ...`, `.attrs[...] = ...` and `.encoding`. |
| Make every `xarray.Variable` that is handed out refuse its setters | Tried first. xarray's own `merge` and `where` set the attributes of the coordinates *beside* an array, so ordinary arithmetic with a coordinate could be refused. |
| Only the coordinate that was asked for refuses its setters. Those beside it have read-only values and attribute dicts | Chosen (`api/read_only.py`). |

The subclass's `__new__` returns a plain `Variable`, so a copy or a result of arithmetic can be edited.

## Static variables

xarray does not simply keep them. `sum`, `mean`, `min`, `max`, `median` and `quantile` leave such a variable alone. `count`, `std` and a user's function
reduce it over no axis, so `ds.std("time").mask` is 0. After `resample` or `groupby` it is repeated for each group, and is NaN in an empty one. Python does the same.

The command line copies it unchanged, whatever the reduction: a land mask of zeros helps nobody, and no xarray code is being imitated there.

To repeat a variable, Python needs the groups. Grouping one series of a neighbour would read all of that neighbour's chunks again in an archive of one map
for each chunk. The first version grouped a literal of ones that had the labels of time. That put each year's labels in the plan, so a loop that wrote `NAME_{year}.nc`
was refused as two series. The groups now come from a neighbour's *result*, which the job computes anyway. The literal is used only if a group is empty.

A reader shows variables in the order of the consolidated metadata, which is by name. So that `lsm` does not displace `t2m` as the first, a copy is listed after the reductions.

## The order of variables

NetCDF keeps the order of definition, and the index of a file already had it. Zarr keeps none: without consolidated metadata, two calls of `open_zarr` gave two
orders. With it, zarr sorts names without regard to case, and so does `describe` now.
