# 305: HDF5: Latin-1 attributes, renamed dimensions and 12-bit integers

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

**How it showed.** An attribute in Latin-1 made a file corrupt (e11). A dimension that h5py had renamed kept its old name (e20). Integers of 12 bits
were read as 16 (e21).

**Cause.** The parser takes only UTF-8, names a dimension by the attribute `NAME`, and drops a type's precision.

**Fix.** `netcdf/hdf5.rs` parses such a file leniently, and checks that only text was passed over. It renames dimensions, and reads the datatype
message itself, to refuse such numbers. Labels that are not UTF-8 are read as Latin-1.
A variable loses the prefix `_nc4_non_coord_`, and unwritten integers without a fill value are 0, as in HDF5.

**Cost.** The index of NetCDF files has a new format.

**Test.** `test_an_attribute_in_latin_1_is_read` and the two tests after it.
