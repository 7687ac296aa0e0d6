# 4001: Two daily routines that the new checks disturbed

Subsystem: Updates and edits

A hundred requests were updated through six days of a growing and corrected archive, across the end of a year, in Zarr 2, Zarr 3 and a repository. Seventy cases changed groups below consolidated roots.

**An index changed its type on 31 December.** `cdd`, `cwd`, `wsdi` and `csdi` were stored as integers if every period was whole, and as floats otherwise. So the update that completed a year was refused. They are now floats unless `skipna=True`. xarray had always read them as floats, since the integers had a fill value.

**Each group of a Zarr 2 root counted as outdated.** zarr-python adds a field to its copy of a `.zgroup`. So a job unlisted the group as it was accepted: for all the time of an update, and for good if the request was then refused. Those copies are no longer compared, since they hold only the format.

**Refusals that stay,** because the result does lose a value or a label: `isel(time=-1)`, a padded `coarsen`, whose last label moves, `skipna=False` once a growing period gets a gap, and a `where` whose threshold moves with the archive.

**A large update.** 384 MB changed under a node with 64 MiB, and with a token, so in rounds of 2 s. Chunks of 3 kB to 8 MB were compared, and all three lost cells found. Chunks of 48 MB and more were refused for memory, although a rechunk streams them.
