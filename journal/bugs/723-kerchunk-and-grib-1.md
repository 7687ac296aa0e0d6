# 723: Kerchunk's references to GRIB 1 failed as truncated

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

**How it showed.** Every such job failed with "it is truncated".

**Cause.** Kerchunk takes a message's length from where GRIB 2 has it. In GRIB 1 those bytes name the centre, and give hundreds of megabytes.

**Fix.** A reference to GRIB that is longer than any field of its grid is cut to that bound, and may pass the file's end. The decoder ends a GRIB 1 message at its own stated length, and still notices one that is cut short.

**Cost.** Up to twice a decoded field is read for each.

**Test.** `test_kerchunks_references_to_grib_1`.
