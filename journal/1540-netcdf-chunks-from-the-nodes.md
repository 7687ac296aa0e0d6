# 1540: The nodes compress a NetCDF file's chunks, and HDF5 only places them

Subsystem: NetCDF results

Supersedes the copy of [147](147-netcdf-results.md). The rules for replacing files and continuing a series are unchanged.

**Problem.** The client decoded the hidden Zarr result, and netCDF4 compressed it again, on one core. With the commits of that time, 560 MB took 23 times as long as in xarray.

| Option | |
|---|---|
| Link HDF5 into the binary | Not built. It adds CMake to every build, and the library has one lock. |
| Nodes write into the file at known offsets | Not built. It serves only uncompressed files, and would bypass manifests and resuming. |
| The client compresses, on all its cores | Kept for chunks that the file cannot take as they are. |
| **Nodes shuffle and deflate with libdeflate, and h5py's direct chunk write places the bytes** | Chosen. netCDF4 still defines the variables. |

The client decides for each variable before the job, from the planned metadata. What it must decode is staged in the fast default codec.

`python -m bench.speed.to_netcdf`: 560 MB on eight cores of a busy machine, alternately, without link-time optimisation. The first run includes Python's imports.

| Seconds | Gridshift, synced | xarray on Dask's threads, with zarrs | The same, synced |
|---|---|---|---|
| Deflate 1, our default | 1.27, 1.48, 1.62 | 10.19, 9.72, 10.36 | 10.32, 9.82, 10.44 |
| Packed, deflate 4 | 1.62, 1.47, 1.34 | 6.69, 6.19, 6.30 | 6.78, 6.26, 6.38 |
| Uncompressed | 4.99, 1.70, 1.00 | 0.43, 0.56, 0.42 | 0.54, 0.67, 0.65 |

**Without compression the target of 0.8 is missed.** The bytes are written and synced twice. In a run of 1.3 s, the job with its start took 0.7, placing 0.28, removing the staged files 0.12, and the checksum 0.06.
Merely writing and syncing 560 MB took 0.18 to 0.59 s here, and at best 0.1 s less with threads, a memory map or `O_DIRECT`. So only the second option above could reach it.
Removing the staged files with threads gained nothing (0f127a20), and was taken out again.

**What other requests showed.**

- A copy of a NetCDF source took 3.9 s, and 14.2 s into a file for each day. Its floats have a fill value, which NaNs must become, so the client compressed them, one file after another.
  The nodes now apply that fill value as an encoding (journal 1541): 1.6 and 2.7 s.
- `chunksizes=(1, ...)` made a commit of each step, as a rechunk does. An encoding's chunks no longer do.
- A transposed result still takes 4 s, since Python's zlib is the slower.

The trailer's checksum is now one of the checksums of its blocks, so that threads can find it. That of 0.6.0 is still read. The package did not get smaller: it has two ways to make a chunk.
