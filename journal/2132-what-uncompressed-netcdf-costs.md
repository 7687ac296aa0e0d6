# 2132: What an uncompressed NetCDF result still costs

Subsystem: NetCDF results

Follows journals [1540](1540-netcdf-chunks-from-the-nodes.md) and [2003](2003-what-the-sweep-still-misses.md). The runs are on 0.9 GB and eight cores of an overloaded machine, whose disk was busy too.

## The problem

`to_netcdf` with `codec="none"` took 2.6 times as long as the peer, which does not sync. Of 3.9 s, the job took 2.2, placing and syncing the chunks 1.0, the checksum 0.2, and removing the staged files 0.5.

## Removing the staged files

Removing them on several threads had gained nothing. But nobody needs to wait for it: the kernel frees a file at its last `close`. So up to 128 large files are opened before their names are removed, and a thread closes them.
If the process is killed first, the kernel closes them. NFS keeps a name for an open file, so there they are closed at once and the folder is removed again. That branch was not run on NFS.

| Seconds, alternately | Before | After |
|---|---|---|
| The removal | 0.43, 0.50, 0.52, 0.40 | 0.09, 0.01, 0.07, 0.01 |
| Those whole calls | 4.37, 3.83, 2.83, 3.95 | 4.23, 3.83, 3.69, 3.50 |
| Whole calls, with less load | 3.46, 3.28, 3.04, 2.48, 2.96, 3.01 | 2.87, 2.56, 2.99, 2.76, 2.42, 2.56 |

## No job at all

With the faster handover of [journal 2130](2130-a-large-answer-over-several-sockets.md), I bounded this again: `compute`, then one `write` and `fsync` of the bare bytes, with no HDF5 and no checksum.
That took 1.37, 2.36, 2.37 and 2.11 s, beside the second row above and the peer's 0.92, 1.38, 1.10 and 1.17. So it would gain up to half, and still miss the target.

It was not built. It would be a second way to export, for a codec that is not the default. That way would need its own answer for all that the job does: resuming, the checks of DEST, packing, and the checksums of a series' baselines.
