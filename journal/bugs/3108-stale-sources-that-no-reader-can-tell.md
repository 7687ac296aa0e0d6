# 3108: Stale sources that no reader can tell from sound ones

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

What journals 2705 and 2706 left of W23, W24 and W25 was looked at again. In each row, all that a node can read or ask is the same for both inputs.

| Row | The one input | The other |
|---|---|---|
| W23, a late clock | A file that its server, an hour late, has just stamped 11:00, and will change again within the same tick of its clock | A file that was written at 11:00, and is at rest |
| W23, a memory map | A file of which another machine holds changed pages that it has not sent | The same file, which nobody has open |
| W25 | A store whose chunks are packed anew, and whose `scale_factor` changes after the job has ended | A store whose values were corrected |

| Option | |
|---|---|
| Probe the source's clock | That takes a write, and archives are read-only. |
| Take every file on another server for recent | Each job would read its input twice, and no cache would serve it. `--settle-time` does that for those who want it. |
| Wait until each version has been seen twice | It closes only the first row, and delays every read of every job by a tick of an unknown clock. |

Writers that rename their files into place, as zarr-python does, or that commit to Icechunk, meet none of these. W24 is fixed by journal 2706.
