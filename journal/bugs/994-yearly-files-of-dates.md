# 994: Yearly files of dates could not be joined if one had a missing date

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

**How it showed.** The dates of a model's yearly maxima were written to `NAME_{year}.nc`, and one year had an empty cell. As a source, those files lacked the variable.

**Cause.** Only a file with a gap has the units `days SINCE` ([journal 669](669-a-missing-date-in-netcdf.md)), and files with different units are not joined.

**Fix.** The two spellings are the same units. If one file has the capitals, the whole variable has them, and is numbers with NaN, as it would be in one file.

**Cost.** None.

**Test.** `test_yearly_files_of_dates_are_one_source_if_only_one_has_a_gap`.
