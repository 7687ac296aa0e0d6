# 313: A coordinate that is packed in float32 lost a row in a selection

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

**How it showed.** `lat=10..11` lost its last row (e24).

**Cause.** The label 11 was unpacked in double precision, to 11.00000016.

**Fix.** Such a coordinate is unpacked to float32 when it is indexed, by the rule that data follows.

**Cost.** A result holds its labels as floats.

**Test.** `test_a_coordinate_that_is_packed_in_single_precision`.
