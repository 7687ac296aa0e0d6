# 2412: A level that one file had labelled all files

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

**Found by.** Independent testing of connectors, e03.

**How it showed.** Values of 500 hPa were labelled 850.

**Cause.** Only the files that have a coordinate were compared.

**Fix.** A coordinate that a file lacks, also under another name, is never kept. A scalar is refused, since two levels would pass for one series; the CDS's `number` 0 and `expver` are left out, as other coordinates are. Files of which only some state their height now need `concat`.

**Test.** `test_any_one_change_in_any_one_file`, `test_harmless_differences_are_joined`.
