# 583: Sound files were refused: spellings of units, named HDF5 types, counts from 0

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

Status: partly superseded by [1122](../1122-lost-zarr-label-reads-as-zero.md)

**How it showed.** Journals 304 to 306 refused what 0.5.0 read rightly: levels in `K` and `kelvin`, meridians of -95 and 265, numbers of a named HDF5
type, and an auxiliary count from 0 in chunks of one step. `degC` passed for `degF`.

**Cause.** The list of spellings was short. A reference to a named type was read as the type. Only a dimension's coordinate could lack its label 0.

**Fix.** More spellings are known, and longitudes are compared modulo 360. The reference is followed. An auxiliary coordinate of one dimension has the rule of a dimension's.

**Cost.** A lost label of such a coordinate is read as 0 if 0 fits in its place.

**Test.** `test_more_spellings_of_one_unit_and_one_meridian`, `test_numbers_of_a_named_type` and `test_an_auxiliary_count_from_zero_in_chunks_of_one_step`.
