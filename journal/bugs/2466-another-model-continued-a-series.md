# 2466: Another model at the same path continued a series

Subsystem: NetCDF results

**Found by** independent testing of suspicions, g21.

**How it showed.** One series held the years of two models.

**Cause.** A source counted by its name alone.

**Fix.** A file records the global attributes by which the conventions tell data sets apart. Comparing all attributes would refuse a growing archive for its `history`. Other data under the same attributes still pass, which stays a known issue.

**Test.** `test_another_model_at_the_same_path_adds_no_year`.
