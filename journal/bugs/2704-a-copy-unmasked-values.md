# 2704: A NetCDF copy unmasked the values outside a valid range

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

**Found by** the list of known bugs, W35.

**How it showed.** netCDF4 and CDO masked a flag in the source, and took it for data in the copy.

**Cause.** The copy renamed a range that excluded a value, so it guessed that the range was outdated (journal 1082).

**Fix.** The copy keeps the values and the range, so each reader finds in it what it finds in the source. It still warns. Only `--valid-range ignore` renames the range.
Failing was the other choice, but it would refuse each copy of a sound file with flags. A range that bounds unpacked values keeps its prefix, since netCDF4 would misread it. The engine says which those are, and the data do if the other reading would leave no value.

**Test.** `test_a_copy_unmasks_no_value_that_is_outside_its_valid_range`. Three tests that expected the renaming now pass `ignore`.
