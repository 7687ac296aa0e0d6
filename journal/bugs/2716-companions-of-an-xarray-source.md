# 2716: The bounds and the grid mapping of an xarray source

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

**Found by** independent testing of sources, x11 to x14.

**How it showed.** Corrected time bounds and grid mappings were stored with the file's values. `decode_coords="all"` lost the grid mapping. Shifted longitudes, and bounds that xarray had left in another calendar, raised bare errors.

**Cause.** Those variables were taken from the files without a comparison, and a copy restored only `bounds` from the encoding.

**Fix.** An object in which they differ from its files is copied, with its `grid_mapping`. Bounds that the calendar of their times cannot hold are refused by name.
The comparison at first missed the bounds of a single step, as after `isel(time=3)` (z12).

**Test.** `tests/formats/test_cmip_files.py`.
