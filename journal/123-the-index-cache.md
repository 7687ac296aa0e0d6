# 123: Caching the headers of a set of files

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

## The problem

Every plan read the header of every file (journal 104). In Python that happens several times for one request: for `source`, for each schema, and for the job.
A GRIB file is worse, since each message has a header.

## Options

| Where | |
|---|---|
| Beside the files, as cfgrib does | Archives are read-only, and a user could forge another's index. |
| In CLUSTER | `describe` and `plan` have no cluster, and a local run's lasts for one job. |
| **In the cache folder of the account that plans** | Chosen. It needs no setting. On a cluster with a shared home, a new coordinator finds it too. |

A file's entry is used only if the file still has its version, which one listing shows. A file that changed in the last two seconds is not cached, since it could change again within its timestamp.

Files are hashed into 64 shards for each folder. So an appended file rewrites one shard, a narrower glob uses the same entries, and a subprocess that runs out of memory keeps
the shards that it has finished. Shards are read in parallel. Attributes and coordinates are kept once for each shard, and decoded once for the whole set.

Ordering files by name and bisecting would read fewer headers the first time. But names need not follow dates, and a file out of order would be a gap that nobody notices.

## What it costs

`bench/speed/netcdf.py` at b7de593d, on a quiet machine of 32 cores: two years out of 16,000 small daily files in memory. Five runs, and one for the first row.

| | Wall time | CPU time |
|---|---|---|
| `plan`, with an empty cache | 0.55 s | 3.5 s |
| `plan`, once indexed | 0.41 s (0.39 to 0.45) | 1.2 s |
| A running cluster plans and accepts the job, once indexed | 1.87 s (1.72 to 2.06) | |

We had not expected the last row. The plan takes 100 MB, and the subprocess starts with 16 MiB and doubles, so most of the work was done four times.
It now asks for 4 KiB for each file before it begins, so the first tries fail at once. With a debug build on a loaded machine, that took the median of five
from 1.59 s to 0.92 s. Neither an object store nor files with real headers have been timed.

## Sets that take long

A subprocess may take a minute, and for the holder of a token 5 s of CPU. A first pass over a large set can need more. So the pass saves its shards and ends after 20 s or 2.5 s of CPU,
and the coordinator starts another, up to 32 times. One file is never split, and a set whose index passes the size of the cache is read again each time.
A GRIB field takes about 100 bytes while it is planned, so a token's 256 MiB allow roughly two million.
