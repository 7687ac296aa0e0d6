# 778: Parquet references that had lost rows put chunks in the wrong places

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

**How it showed.** With `--absent-chunks fill`, a Parquet file from which rows had been dropped gave its chunks to the wrong places, and the fill value to the last ones.

**Cause.** A row past the end was taken for an absent chunk. The format gives an absent chunk a row of nulls, and fsspec fails on a file that is too short.

**Fix.** A chunk past the end of its file is an error. A null path stays an absent chunk: that is how the format says so, and how fsspec reads it.

**Cost.** None.

**Test.** `test_parquet_references_that_lack_rows_are_not_absent_chunks`.
