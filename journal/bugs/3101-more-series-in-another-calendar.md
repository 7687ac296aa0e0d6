# 3101: Some loops over years were still refused after `convert_calendar`

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

**Found by** the list of known issues, and a trial of 128 loops over four archives.

**How it showed.** The second year of `NAME_{year}.nc` was refused after `align_on="year"` with a `resample`, after `missing=np.nan`, and between the standard and the proleptic calendar.

**Cause.** The recipe took the days that such a conversion drops for a season, and its padding for a mask of that year. Two calendars with the same dates were no conversion (journal 2709).

**Fix.** All three count as the conversion. A `missing` other than NaN is a number that only some years' plans hold, so it needs `series=`, as any such number does.

**Test.** `stretched`, `all leap` and `cftime` of `test_a_loop_over_the_years_fills_a_pattern_and_can_be_run_again`.
