# 2709: The next yearly file was refused after `convert_calendar`

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

**Found by** the list of known bugs, X31.

**How it showed.** A loop over the years failed at the second.

**Cause.** The new dates are a literal, which the recipe hashed.

**Fix.** Labels that give each step a date of the same year in another calendar count only as that calendar. Dropping the days that a calendar lacks is no season.

**Test.** `test_a_loop_over_the_years_fills_a_pattern_and_can_be_run_again`.
