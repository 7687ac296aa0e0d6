# 3103: Through references, what NetCDF never wrote was read as data

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

**Found by** a lead from reading the code.

**How it showed.** A sum over Kerchunk's references, or Icechunk's virtual chunks, held 9.97e36, and a minimum -32767. The file itself gave NaN, or failed the job.

**Cause.** References keep only a `_FillValue` that the file states. Kerchunk also turns a classic file's `missing_value` into the fill value, so the metadata does not tell whether the default applies.

**Fix.** The reader looks at the elements, of Kerchunk's arrays and of those with virtual chunks. In floats the default becomes NaN, so a rechunk holds NaN there. In integers without a `_FillValue` it fails the job, unless `--absent-chunks fill` is given.
That follows the local cache, which keeps stored elements. It costs one pass over each chunk, and raises the versions of the protocol and of stored plans.

**Test.** `test_what_netcdf_never_wrote_is_no_data`.
