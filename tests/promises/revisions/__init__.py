"""The recorded check of results that change: updates, appends, regions and overwrites.

Users of the Python package change results in plain Zarr and in Icechunk. Meanwhile nodes fail, the
users' own processes are killed, and stock xarray reads each DEST. It needs root and the `icechunk`
package. `make test` runs one story for each user. For a longer run, in `tests`:

    ../.tools/recent/bin/python -m promises.revisions HOME --seed 3 --minutes 5 --s3 --nodes 20

A HOME that already holds a record is only checked again.
"""
