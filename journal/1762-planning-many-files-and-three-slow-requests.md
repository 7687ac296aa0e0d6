# 1762: Planning 16,000 files, and the slowest requests of the sweep

Subsystem: The Python client and the command line

Kind: measurement

All runs alternate, on cores of their own in a machine whose other cores were overloaded, so they vary by a third. The new builds had no link-time optimisation.

## Planning 16,000 NetCDF files with no index

I expected one slow step in the new join, and there is none. The join's one thread has an eighth of the processor time, spread over a dozen passes. Each file was opened six times, three of them for its coordinates.

- A contiguous coordinate that lies in the blocks of the header is now taken from those. That halves the opens, and in a bucket saves a request for each coordinate.
- Each file's digest is made on the thread that loads it. It was 7% of the join's thread.
- The parser's reads take one lock and not two.

They were timed only together. These are the medians and ranges of nine runs on four cores:

| Seconds | 0.6.0 | Before | After |
|---|---|---|---|
| Wall | 1.25 (0.86 to 1.44) | 1.41 (1.06 to 1.61) | 1.23 (0.86 to 1.41) |
| Processor | 3.21 (2.25 to 3.60) | 3.60 (2.61 to 3.90) | 3.01 (2.15 to 3.37) |

On eight cores the medians were 0.94, 0.96 and 0.92. With an index they were 0.52, 0.60 and 0.59, so that is still slower. Freeing the files takes 14% of the join's thread. Doing it on another would raise the planner's peak memory, and was not tried.

## Very small chunks

Each file takes the lock of the store's watch about ten times, and all threads shared one watch. A third of the engine's time was in that lock and in the scheduler. A question in memory now has a watch for each thread.
It is declined if any one is silent. A job still has one watch, whose lock is now taken less often, and not held while a name is formatted. That was not timed.

## Daily standard deviations, and the last hour of each day

I expected a slow kernel. But with 24 GiB these were declined for lack of memory, and ran as jobs. The estimate gave each tile a block of every batch, though a day lies in two at most.
It now also uses the bound on the tiles of one batch, which gave the reader's memory already.

| Seconds on eight cores, 12 runs | Before | After | xarray on Dask's threads, warm |
|---|---|---|---|
| `tiny`, a third of its input | 0.38 (0.27 to 0.55) | 0.16 (0.13 to 0.22) | 1.3 to 1.7 |
| `day_std` | 2.4 (2.2 to 3.2) | 1.06 (0.87 to 1.35) | 1.7 to 2.1 |
| `daily_last` | 2.0 (1.8 to 2.4) | 0.79 (0.70 to 0.91) | 1.0 to 1.2 |

`tiny` was in memory before, so its gain is that of the watch. The others have both changes.

## Measured, and left

- **Uncompressed `to_netcdf`** of 590 MB takes 1.5 s for xarray's 0.7 to 1.0. The job has about 0.55, placing the chunks 0.57, removing the staged files 0.19, and the checksum 0.09. As journal 1540 says, only writing the bytes once can close that.
- **A user's function** takes 2.9 s for 1.4. The trial and the comparison have 0.8 of that, so even the job alone is slower than the peer. A child starts only when its first tile is complete. Starting them while the input is read was not tried.
