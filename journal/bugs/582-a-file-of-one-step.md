# 582: Another member's file of one step was joined

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

**How it showed.** One member's file of a single step was joined with another member's file that starts at that step, in NetCDF and GRIB.

**Cause.** Journal 303 took it for a file that the next one continues.

**Fix.** Both files must have other steps, or the shared one is compared.

**Cost.** Such files are refused if they differ.

**Test.** `test_other_values_for_the_same_times_are_refused` and `test_other_values_for_the_same_labels_are_refused`.
