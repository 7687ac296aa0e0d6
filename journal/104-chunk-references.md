# 104: Reading NetCDF chunks as byte ranges of the files

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

Status: partly superseded by [120](120-tables-of-references.md), [123](123-the-index-cache.md)

## The problem

Most archives are NetCDF, and converting them first cancelled the whole gain over Dask. A NetCDF chunk is a byte range with known
codecs, so our own reader can decode it within the budgets. The question was where the ranges come from. NCAR's 45 years of one ERA5
surface variable are about half a million chunks, and neither a plan nor a task may hold a table of that size.

## Options

Only the last was built, so the others have reasons and no numbers.

| Option | Why not |
|---|---|
| libhdf5 in the node | One global lock, buffers outside the budgets, and a large C parser on users' bytes. |
| A table of references, made once and stored | The subprocess that parses may not write, since it is killed and rerun at will. A table needs a place, a quota, eviction and a check against every file. |
| Each node runs a Rust HDF5 library on its files | Its allocations follow what the file claims, so each reader would need a subprocess for each attempt. |
| **Facts about each file in the plan; readers look chunks up in the file's own index** | Chosen. |

The NetCDF library writes only one kind of chunk index, HDF5's version 1 B-tree. A lookup in it is under 200 lines, holds one node of
3 KB at a time, and cannot loop. That is all that a node parses, and it has a fuzz target. Contiguous variables and NetCDF3 need only
arithmetic. Headers, attributes and dimensions are parsed in the planner's subprocess, by the pure-Rust crates `netcdf-reader` and
`hdf5-reader`. They add no C, and read through a trait, so S3 works too. The indexes of HDF5 1.10 are refused by name.

The subprocess has one thread, and the parser blocks. On S3 it is therefore run again whenever it needs a block that has not been
fetched. That would be quadratic for `time_bnds`, which has a chunk for each step. So coordinates are read by the reader of the data,
and the library sees only metadata.

`ChunkSource` keeps the retries, the fetch window and the memory accounting. It now works on a `ChunkReader`, of which Zarr's
one range for each chunk is one kind, and references are the other.

## What it costs

`bench/speed/netcdf.py`, two years at 150 x 300 (3.2 GB), shuffle and deflate, four threads, indexing included. The machine's load was over 100, so
these are CPU seconds of five alternating runs. Wall times varied by a factor of two or more, and say nothing. All results had the same bytes.

| Source | Median | Range | Against Zarr |
|---|---|---|---|
| Zarr, a chunk for each hour | 7.06 | 6.87 to 7.60 | |
| 24 files, the same chunks | 7.54 | 7.03 to 8.55 | 1.07 |
| 24 files of `int16`, each with its own offset | 8.12 | 7.94 to 9.05 | 1.15, against floats |
| 24 files, chunks of 27 x 76 x 100 | 10.94 | 10.74 to 12.02 | 1.55 |

The last looked like a cost of clipping chunks at the ends of files. It is not. In a second series, Zarr with those same chunks took
10.34 (9.59 to 12.59), and the files 10.70 (10.10 to 11.45). Both sent 45% of what they read, probably because a year of such chunks is only 325
draws for the quantile bounds.

**No index is cached,** so each job reads every header again. Planning two years out of 16,000 small daily files in memory took 1.9 to 2.1 s of CPU
and 147 MB. A node's subprocess starts at 16 MiB and doubles, so it repeats much of that. On S3 a file costs four or more requests, 16 files at a time.
A cache of headers, or ordering files by name and bisecting, is the next step for such archives. [Journal 123](123-the-index-cache.md) has added the cache.
