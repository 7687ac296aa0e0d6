# 768: Parquet references without a `path` column read as absent chunks

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

**How it showed.** With `--absent-chunks fill`, the chunks of a Parquet file that lacked its `path` column were read as the fill value.

**Cause.** A column that is not there was taken for one of nulls.

**Fix.** Such a file is an error, unless the chunk is inline, or the file has a `raw` column and no ranges. It costs nothing.

**Test.** `test_parquet_references_without_their_paths_are_not_absent_chunks`.
