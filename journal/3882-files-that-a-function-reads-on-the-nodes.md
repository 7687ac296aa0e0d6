# 3882: A node fails a function that reads a file outside its identity

Subsystem: Users' functions

Follows [790](bugs/790-files-that-a-function-reads.md).

## The problem

A function with a `version=` read a factor from a file, only for values that its trial lacks. The file changed, and the same call returned the old numbers as current: only the trial's files were part of the request.

## Options

| Option | Verdict |
|---|---|
| The nodes report their files, and the manifest records them | A later job must then read them where the nodes do, before it knows whether it is the same request. It changes messages and records. |
| **The nodes fail the job on any other file, and `files=` lists it** | Chosen. A committed result then rests on no file outside its identity. |

The trial's watch moved into the pickle, so the trial and the nodes run the same code, and the engine is unchanged. It checks after each call, so the function cannot catch the error. A function without a version is not watched, since its result is never kept.

A folder in `files=` stands for all that is in it, which a function needs if it reads its own block of a Zarr store. The states of the files used to be sorted, so swapping the contents of two went unnoticed. They now go by the order of the paths.

## Compiled readers

Python's audit hook does not see netCDF4 or HDF5 open a file. The trial finds those by tracing calls and looking for new descriptors. We measured that on Python 3.11, in CPU milliseconds, the best of five on a busy machine:

| | Plain | Audit hook | With tracing |
|---|---|---|---|
| A Python loop over 200,000 values | 29 | 28 | 60 |
| `np.sort` of a million | 9.6 | 9.6 | 9.6 |
| xarray's monthly maxima of 730 x 50 | 6.7 | 7.1 | 37 |

Making the trace function return sooner gained nothing (36 ms). So tracing begins only once the process imports netCDF4, h5py, Parquet or a less common package. An indicator of xclim was seen to run untraced.

## What stays

An object in a bucket, a file that another program reads for the function, a listing, and compiled code that closes its file before Python makes any call. `version=` stands for those, and `files=` can list the local ones.
