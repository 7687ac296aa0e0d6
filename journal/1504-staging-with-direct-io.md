# 1504: Large files are staged with direct I/O

Subsystem: Committing and verifying Zarr results

## The problem

Once results were compressed with Blosc, 28% of the processor time of `t2m - 273.15` was in `write`, nearly all of it in clearing fresh pages for the page cache. Each file is synced at once anyway.

## Options

A GB written and synced by eight threads, alternately:

| Files of | Through the cache, s | Core-seconds | `O_DIRECT`, s | Core-seconds |
|---|---|---|---|---|
| 36 MiB | 0.86, 0.69 | 1.24, 0.97 | 0.42, 0.34 | 0.02, 0.02 |
| 2 MiB | 0.88, 0.83 | 1.20, 1.24 | 0.53, 0.61 | 0.20, 0.13 |

So a file of 1 MiB or more that is made in memory is written directly, but for its last partial block. The sync and the rename are as before. Streamed files still go through the cache.

A stream of Blosc compresses each chunk twice. So such a file is now made in memory if there is room at that moment, as files for object stores already were.

## What it costs

Whoever reads the result next reads the disk. That includes a later stage, and the writer of NetCDF files. Lustre and NFS were not measured.
