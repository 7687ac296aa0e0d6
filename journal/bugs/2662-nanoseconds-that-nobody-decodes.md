# 2662: Dates were stored in nanoseconds that xarray cannot decode

Subsystem: The Python client and the command line

**Found by** the list of known bugs, X10.

**How it showed.** The job succeeded, and its result did not open.

**Cause.** Offsets beyond 64 bits became floats. cftime has no nanoseconds at all.

**Fix.** Such units are refused unless the dates and their epoch fit NumPy's type.

**Test.** `test_nanoseconds_that_no_reader_decodes_are_refused`.
