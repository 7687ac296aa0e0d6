# 3110: A regridded series of NetCDF files took no further year

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

**Found by** independent testing of sources, l07.

**How it showed.** After `--regrid` or `--regions` of two years, a third was refused as another computation.

**Cause.** An operator counts as using all its input's times unless it is known to work step by step (journal 1080). Sparse weights were not, and nor was `concat` along another dimension.

**Fix.** Both are, unless they act along time. A result also keeps the recipe that hashes those times, since a series of 0.7.0 has only that one. The first version dropped it (independent testing, m56), and the check `is_total` of a reduction had changed recipes too.

**Test.** `test_one_year_may_follow_several`, `test_joined_members_keep_the_recipe_that_0_7_0_gave_them`.
