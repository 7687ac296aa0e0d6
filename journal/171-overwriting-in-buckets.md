# 171: `--overwrite` in buckets, and recomputing lost intermediate files

Subsystem: Deleting and overwriting

## Overwriting

[146](146-overwriting.md) refused object stores, since they cannot exchange two folders.

| Option | |
|---|---|
| Delete, and then run, as xarray does | A job that fails loses the old result. |
| Run beside DEST, and copy over the old chunks | A reader sees a mixture. |
| **Run beside DEST, delete the old result, and copy** | Chosen. It costs one more copy inside the store, and for that time there is no result. Zarr's documents are deleted first and copied last. |

146 also took every name like `t2m/c/7` for a chunk, and so deleted a user's file of that name. A file now counts only if a manifest names it.
The folder is listed first and the manifests are read afterwards, because the job of a killed client may still be publishing.

## Intermediate files

A lost intermediate file ([093](093-dependent-stages.md)) needed a new DEST, because its manifest said that the work was done.

| Option | |
|---|---|
| Take the manifest back, and commit anew | If the source has changed, or a function is not deterministic, later stages have then read two versions. No check would notice. |
| **Compute again, and accept only the checksums of the first manifest** | Chosen. There is still one manifest for each sub-shuffle, and the leader needed no change. |

A resume compares lengths only, or it would read all intermediate files. One that is damaged at its old length fails the job, and the error asks to remove it.

Since [113](113-new-seeds.md), a complete job failed if its intermediate files could not be removed, so that its user would run it again. That reported a good result as a failure, and stopped
the scripts that waited for it. It now commits with a warning. The simulation's users take that warning as a reason to run again, and its check that nothing is left is unchanged.

## A result that replaces its own source

We first allowed that, since the old result stays until the new one is complete. An outside tester saw the flaw. After a kill, running the command again may finish the overwrite, or may
apply the request to its own result, as in subtracting 273.15 twice. It is now refused, as it is for NetCDF.
