# 2421: Keys in the environment discarded the profile's region and endpoint

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

**Found by.** Independent testing of earlier suspicions, g17 and P6.

**How it showed.** Requests were signed for us-east-1, and went to Amazon instead of the site's server.

**Cause.** With credentials at hand, the profile was not read.

**Fix.** Only its keys are skipped, in the engine and in Python.

**Test.** `test_keys_in_the_environment_leave_the_profile_its_region_and_endpoint`.
