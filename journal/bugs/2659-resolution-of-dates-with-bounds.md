# 2659: Dates with bounds lost the resolution that they were given

Subsystem: The Python client and the command line

**Found by** the random programs, seed 310005, once they drew bounds.

**How it showed.** An integral over them was off by a factor of up to 1e9.

**Cause.** Labels that are sent with bounds are encoded first, and the note of [2356](2356-resolution-of-dates.md) was taken from the numbers.

**Fix.** It is taken from the dates.

**Test.** `test_dates_with_bounds_keep_the_resolution_that_they_are_given`.
