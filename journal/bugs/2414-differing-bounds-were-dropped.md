# 2414: Bounds that differed were dropped, and then guessed

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

**Found by.** Independent testing of earlier suspicions, g30 and W18.

**How it showed.** A conservative regrid was right for neither file.

**Cause.** Bounds were thought to locate no value.

**Fix.** Bounds that differ are refused. So are those of a grid that only some files have, unless they lie halfway between the labels, where they would be guessed.

**Test.** `test_bounds_that_differ_are_refused`, `test_any_one_change_in_any_one_file`.
