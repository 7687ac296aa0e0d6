# 811: NetCDF records that a killed writer never counted were left out

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

Status: superseded by [1141](../1141-extra-bytes-are-refused.md)

**How it showed.** A classic NetCDF file whose writer was killed after it had appended lost those steps without a word, as it does in xarray.

**Cause.** [807](807-what-a-killed-netcdf-writer-leaves.md) believed any count but 0, since some writers pad a file.

**Fix.** Padding has no labels that go on rising. A file is an error if two records past its count have such labels. One such record is passed over:
it is what a writer that syncs after each has not finished. Without a coordinate along the records, the count is believed.

**Cost.** Three small reads of a file that is longer than its count. The cached indexes have a new format.

**Test.** `test_records_that_were_appended_and_never_counted`.
