# 891: Two ensemble members passed for one within the tolerance of packing

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

**How it showed.** With the tolerances of [725](725-what-a-lost-chunk-looks-like.md), two members were taken for one again: rain in kg m-2 s-1 that was packed file by file and had a `least_significant_digit` of 1 left over, and flags of which one file had a `scale_factor` of 1.

**Cause.** A declared quantisation counted even if both files declared it. And a whole step of 1 is the difference between two flags.

**Fix.** A quantisation counts only if the files differ in it. A step of 1 counts by half.

**Cost.** Whole numbers that were cut off do not equal the floats that they came from.

**Test.** `test_a_quantisation_that_both_members_declare_does_not_hide_their_difference` and `test_flags_that_differ_by_one_are_two_members`.
