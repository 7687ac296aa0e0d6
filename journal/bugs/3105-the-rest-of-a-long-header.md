# 3105: Small classic files with a long header were refused for extra bytes

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

**Found by** the list of known bugs, X30.

**How it showed.** In a trial with netCDF-C 4.9.0 and 4.10.1, 108 of 400 sound files had bytes past their records, most of them before any edit.

**Cause.** The library writes a header that is longer than its buffer in pieces, and writes the last buffer whole. If the data ends within that buffer, old bytes follow it.
Journal 2424 took these for the bytes that a killed writer leaves. They differ in two ways.

**Fix.** They are passed over if the file is at most twice as long as a header of over 4 KiB, and the place of the next record's time holds neither a fill value nor a time up to 1,000 steps after the last.

A file without a coordinate along its records still needs `--extra-bytes padding`: any old bytes are also a record that a killed writer can have left. And a writer without fill values, killed before it wrote the first uncounted time, can leave a sound file's bytes. Its steps have no dates, and are passed over.

**Test.** `test_the_rest_of_a_long_header_is_passed_over`, `test_records_past_the_count_are_refused_after_a_long_header_too`.
