# 304: Files with other units, levels or projections were joined

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

Status: partly superseded by [1641](../1641-what-is-equal-in-two-files.md)

**How it showed.** Lead times in hours were joined with days, and UTM zone 32 with 33 (e13). Two levels were averaged if the earliest file had none
(e14). A file that marked the variable as a coordinate became a gap (e31). Joined times kept the first file's valid range (e15).

**Cause.** The join looked only at numbers, and only at what the first file had.

**Fix.** Coordinates are named by all files. Their units are compared in one spelling, and grid mappings by their parameters. A variable that some
file has as a coordinate is refused. A range that the files do not share is dropped.

**Cost.** Two spellings of a unit that `meaning.rs` does not know are refused.

**Test.** `tests/formats/test_netcdf_joins.py`.
