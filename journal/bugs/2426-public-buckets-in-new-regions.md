# 2426: `anonymous@` could not reach regions opened after March 2019

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

**Found by.** A review against the outside services, P7.

**How it showed.** By the S3 user guide, the global host answers 400 for those.

**Cause.** Only the global host was asked.

**Fix.** A 400 from it that names the bucket's region is followed as a redirect. This was not tried against Amazon.

**Test.** `only_a_refusal_by_the_global_host_leads_to_the_regional_one`.
