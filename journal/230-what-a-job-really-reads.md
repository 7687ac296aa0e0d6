# 230: Refusing to replace or delete what a job reads through links or references

Subsystem: Deleting and overwriting

**How it showed.** `--overwrite` and `to_netcdf` replaced 40 daily steps by their own mean, with status 0, if the source reached DEST through Kerchunk references or through links
inside it (f07, e12). `delete --cluster` removed a result that an open job read through a link (f08).

**Cause.** Each check compared DEST with the name of SOURCE. A name does not say where the data lies.

**Fix.** The plan answers the question. `JobPlan::reads_in` has each array name what it will open: a Zarr array its metadata and, where links are followed,
each selected chunk; NetCDF its files; references the targets in the job's table. Those names are resolved, and compared by name and by the inode of each folder, so a
bind mount hides nothing. A client sends what it will replace with its submission, and the coordinator asks the plan before it claims anything. That includes a staging
folder that would be discarded. `delete` asks the plan of every open job. The client could not do this itself: the nodes may read what it cannot.
The client's own checks by name stay, since they also cover files of a glob that the selection leaves out.

An xarray object whose values are copied into the request, or into a temporary store, hides its files from the engine. Python notes those files on the graph, and refuses to
replace them. An object that the user has loaded has none: writing it back is xarray's own way to update a file.

Journal 620 adds coordinates, web addresses, and such an object's files in a bucket or behind references.

**Cost.** `Submit` has one more field, so the protocol's version rises. An overwrite without a token resolves the path of each selected chunk before it starts. The first `delete`
does that for each open job without a token; the plan then keeps the folders that hold its inputs, and is searched again only for a result near them.

**Test.** `tests/faults/test_own_data.py`: the tests of results that are read.
