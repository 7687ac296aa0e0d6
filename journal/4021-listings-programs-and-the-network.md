# 4021: The watch on a function's reads covers listings, programs and the network

Subsystem: Users' functions

Follows [3882](3882-files-that-a-function-reads-on-the-nodes.md).

## The problem

A function with a `version=` was taken for current although a folder that it lists had gained a file. Trying other ways to read showed more:

| Missed | Now |
|---|---|
| `listdir`, `scandir`, `walk`, `glob` | The names are part of the identity. On a node, another listing fails the job unless its folder is in `files=`. |
| A failed `open` of an optional file | It counts as a read. |
| `numpy.memmap`, which opens for update by default, and SQLite while calls are traced | They passed for writes. Only creating, truncating or write-only opens do now. |
| A file under `.config` | It counts, unless a package reads it while it is imported. |
| netCDF4 in another thread | New threads are traced too. |
| Another process, and the network | The job fails unless the function has `reads_elsewhere=True`. |

A glob counts by its matches, and not by the folders that it scans. Otherwise `glob("*.nc")` beside the result would make each run another request.
Imports list folders, and `ctypes` and joblib start programs to describe the machine, so events below those modules do not count. `multiprocessing` starts a worker without any event, but first imports a module named `popen_*`.

The test of a read in another thread failed once in 20 runs. The watch looks only at descriptors below the lowest free one, and its own `dup` in one thread can push another thread's file above that. Calls in netCDF4, h5py and Parquet now look at the eight descriptors on each side too.

We considered letting any `files=` stand for the user's word about programs and buckets. But someone who lists one table has said nothing of a bucket. Recording ETags would need the function's own credentials in the client.

## The cost of tracing

From Python 3.12 on, `sys.monitoring` can switch off the event of one function once its 32 calls have been watched. The same calls are watched as before, and in all threads. xarray's monthly maxima of 730 x 50, in CPU milliseconds, each the best of 45, in three alternating rounds on a busy machine:

| Python | Unwatched | Before | Now |
|---|---|---|---|
| 3.13 | 5.1 to 9.7 | 28, 31, 30 | 5.7, 9.8, 5.8 |
| 3.11 | 6.2 to 9.2 | 30, 32, 33 | 22, 25, 25 |

Our first version made 3.11 slower (38 ms): each look at `frame.f_code` is itself an audit event, and went through the longer hook. Reading it once, and returning early from the hook, gave the figures above. Python 3.11 has no way to trace only some functions.

## What stays

Files of the installation and of the system, such as those in `/etc`, are left out on purpose, since they differ between nodes.
Python raises no event for these. Only a tracer of system calls could see them, which needs rights that nodes often lack.

- Asking only whether a file exists, or for its size or time.
- Compiled code that lists a folder or uses the network by itself, as GDAL, OPeNDAP, obstore and Icechunk do.
- Compiled code that opens a file for writing too, or closes it before a watched call of Python. A less common reader can also be missed while several threads run.
