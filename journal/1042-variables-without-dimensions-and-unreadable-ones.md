# 1042: Variables without dimensions, unreadable variables, and indexes made of auxiliary coordinates

Subsystem: Selections, labels and coordinates

**The problem.** Three things were lost with at most a warning: a variable such as CESM's `P0`, a variable that Python could not read, and a change of the coordinate
that `swap_dims` or `expand_dims` had made an index.

## Variables without dimensions

| Option | Verdict |
|---|---|
| Store them as the schema stores scalar coordinates | Rejected without building it. They would be copied but have no node, so `t / ds.P0` would need a second way, and a job of `ds.P0` alone would have no stage. |
| Read them in Python, and send literals | Rejected: the command line gains nothing, and a saved plan keeps the old value. |
| The catalog gives each an axis of length 1, and the scan hides it | Chosen. The schema already hides the axis of a selected label, and the NetCDF reader already had this axis. Zarr's reader only leaves it out of the key. |

Such a variable is then a static one (journals 1040 and 1143): files must agree about it. An absent one is read as its fill value, because zarr does not store a 0, and
NetCDF's `int crs` is often never written. The cost is that a lost integer scalar reads as 0, as in xarray.

A grid mapping was always stored, but `compute` left it out. It now returns it unless variables were selected, as xarray does.

The test on Icechunk found another fault: `to_netcdf` hashes each static variable, and did so without a table of references, so it failed on Icechunk, Kerchunk and GRIB. It now writes a temporary one.

## Unreadable variables

`describe` now says which of the left-out variables make the command line refuse a request for all. Python refuses the same ones, when a job is planned or started, so looking at the Dataset still works.
Dropping *another* variable does not lift the refusal. Text is left out with a warning, as on the command line.

## New indexes

| Option | Verdict |
|---|---|
| Pin the values that Python sent | Rejected: the engine must read the coordinate to compare it, and can then as well use it. |
| The catalog reads the labels of each coordinate that the plan may make an index | Chosen, for those with at most one dimension. They follow the source. |

Still sent and not pinned: an index cut from a coordinate of several dimensions, which may be too large to read, and one that is common to operands of different sources.

A join's gaps in a coordinate of text are empty strings, where xarray has NaN in memory. Any other coordinate that cannot be sent now refuses the step, and is not dropped.
