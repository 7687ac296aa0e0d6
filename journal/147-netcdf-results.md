# 147: NetCDF results are copied from Zarr by the client

Subsystem: NetCDF results

Status: partly superseded by [1540](1540-netcdf-chunks-from-the-nodes.md)

**Problem.** `run in.zarr out.nc` wrote a Zarr folder called `out.nc`. CDO, NCO and most archives want NetCDF.

**Options.** Only the last was built.

| | |
|---|---|
| Nodes write HDF5 chunks, and the leader an index | The quickest. But we would own an HDF5 writer, and the Rust crates that we read with cannot write. |
| Link the NetCDF C library into the binary | It adds HDF5 and CMake to every build, and CF encoding of coordinates in Rust. |
| `to_zarr(...).to_netcdf(...)` | It unpacks and packs again, is not atomic, and puts `quantile` where CDO cannot read it. |
| Python copies the stored values, block by block | Chosen. xarray encodes the coordinates, and netCDF4 writes the blocks. |

The command line starts the same code as a child process, before the job. It opens the planned metadata (journal 145), so a file that
may not be replaced, or a chunk that would not fit `--memory`, is refused before anything is read.

**What it costs.** The copy runs on one core, needs room for the result twice, and needs the Python package. Its speed has not
been measured on a quiet machine. A test copies 420 MB within a budget of 80 MiB.

**For CDO,** time is the first dimension and unlimited, so several quantiles are levels. Floats get NaN as their `_FillValue`,
since CDO otherwise takes NaN for a number.

**Replacing.** At first a global attribute held a hash of the request, and marked the file as ours. That lost data: xarray and CDO copy
attributes, so a file that a user had derived from a result, or edited in place, was replaced too. Now 52 bytes after the end of the HDF5 data
hold that hash and a CRC-32 of the file, at the cost of reading the file. Extended attributes are missing on many NFS mounts, a modification time is
lost by `cp`, and a hash of the values would mean decompressing them. No file without a matching trailer is ever replaced.
