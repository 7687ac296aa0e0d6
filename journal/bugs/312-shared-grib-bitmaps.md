# 312: GRIB fields that share a bitmap were misread

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

**How it showed.** Eight such fields were called corrupt (e18). A field that shared a bitmap which was not there got the first field's values (e19).

**Cause.** A field's bytes run from the bitmap to its data. They passed the codec's limit, and without a bitmap began at the message's start.

**Fix.** The catalog tells the codec of a variable's longest field, if that passes the limit. A missing bitmap is damage.

**Cost.** Each such field is still read together with those before it.

**Test.** `test_many_fields_that_share_a_bitmap` and the test after it.
