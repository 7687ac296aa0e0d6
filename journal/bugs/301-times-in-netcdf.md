# 301: Times were decoded and encoded again, wrongly

Subsystem: NetCDF results

**How it showed.** The writer died on yearly means after 2262 and on `months since`, and wrote `hours since 2000-01-01 12` twelve hours early (e07).
CDO could not read `nanoseconds since`, and averaged all years together (e08).

**Cause.** xarray decoded every coordinate and encoded it again.

**Fix.** Only indexes are decoded, to shape the result, and their stored numbers are looked up afterwards. Units below the second become seconds, and
bounds get the units of their times.

**Cost.** Fractions of a second are floats, from an epoch on the first day, and so may be off by nanoseconds.

**Test.** `test_times_are_copied_as_they_are_stored` and the three tests of times after it.
