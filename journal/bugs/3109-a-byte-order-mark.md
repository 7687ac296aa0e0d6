# 3109: A byte order mark spoiled a plan, the stores' options and an AWS profile

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

**Found by** saving users' text files again as other editors do.

**How it showed.** `--plan` and `GRIDSHIFT_STORES` said only "expected value at line 1 column 1". By reading, the engine passed over the first section of an AWS file without a word.

**Cause.** The mark was taken for text.

**Fix.** It is skipped. Of 120 other variants of a plan, the stores' options and Kerchunk's references, none gave other values without an error.

**Test.** `test_a_users_files_may_begin_with_a_byte_order_mark`.
