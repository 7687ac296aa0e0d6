# 1642: Files are joined along what they differ in

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

Archives have a file for each level, member, region or hour of the day, or a Zarr store for each year. Only NetCDF files that followed each other in time were joined.

| Option | |
|---|---|
| Segments along any axes in the reader of references | A second join beside the planner's Concat, and none for Zarr. |
| A Concat with a part for each file | 16,000 daily files would be 16,000 arrays in the plan. |
| **Files that follow each other in time are one array, and Concat joins those arrays** | Chosen. |

`join/` only decides where each file goes, for NetCDF and Zarr alike. It states that in `Dataset::concatenations`, and the planner makes Concat of it. A Zarr store is always an array of its own, since it has its own codecs and chunks.

As in xarray's `combine_by_coords`, two files have the same labels on an axis or lie side by side. Unlike there, levels, members and times may alternate, and a hole is refused and not filled with NaN.
Latitudes that alternate are a shifted grid. Times alternate only if the files are equally frequent or one fills the other's gaps, and their bounds do not overlap, so daily and monthly means are not mixed.
A mean or a sum without bounds, which `cell_methods` tells, lasts as long as the files' steps: two daily means stamped at 0 and 12 h are not one series.
Files that no label tells apart are refused, and the message names `open_mfdataset(combine="nested")`.

The test cuts a cube at random along four axes and compares the join with the cube.

**Cost.** `plan` of 16,000 daily files on 4 cores of a busy machine, as medians of 8 alternating rounds: 1.56 s for 1.33 before with no index, and 0.71 for 0.63 with one.
The ranges overlap, and the fastest runs are 1.17 for 1.22 and 0.47 for 0.54. `bench.speed.netcdf` repeats it.
