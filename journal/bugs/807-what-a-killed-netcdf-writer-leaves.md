# 807: A NetCDF file that was never closed passed for an empty one

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

**How it showed.** A mean over three classic files left out the second without a word. And a step whose time was never written was dated 1901, and counted in December.

**Cause.** The library writes the number of records when a file is synced or closed, so the header said 0, and the file passed for an empty one. The time held the default fill value,
which in integers is a valid date. [306](306-lost-chunks-of-coordinates.md) looked only for chunks that are absent.

**Fix.** A classic file that counts no records, and has the bytes of one, is an error. So are dates in 16 or 32 bits that hold the default fill value. The cached indexes have a new format.

**Cost.** None for sound files. A count that is too low but not 0 cannot be told from the padding that some writers add, and is believed, as by every reader.

**Test.** `test_a_file_that_was_never_closed_is_not_passed_over` and `test_the_default_fill_value_is_not_a_date`.
