# 308: An unreadable GRIB field was left out

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

**How it showed.** With a damaged date or an unsupported unit, the mean of 1, 100 and 3 was 2 (e30).

**Cause.** The field lost its level, and so was filed under another name.

**Fix.** It keeps an outline: its level and its type of step, as far as they can be read. It fails each variable that it may belong to. A sound field
of another kind, such as a probability, fails none that has its reference time.

**Cost.** The index of GRIB files has a new format.

**Test.** `test_a_field_that_cannot_be_read_fails_its_variable`.
