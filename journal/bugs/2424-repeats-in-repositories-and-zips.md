# 2424: Repositories and zipped stores that repeat a step were refused

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

**Found by.** The list of known bugs, X30.

**How it showed.** A land mask in each store was enough.

**Cause.** Only plain Zarr could be read while planning.

**Fix.** Their chunks are copied into memory and compared, as their coordinates are.

The same row names classic files after edits of attributes. The library leaves up to a block of old bytes at the end: in 27 of 60 trials here, three times only zeros. Those are the bytes that a writer leaves if it is killed after records of zeros, so `--extra-bytes padding` stays the answer.

**Test.** `test_names_that_need_escaping_are_read_and_compared`.
