# 931: Two models wrote years of one series

Subsystem: NetCDF results

Status: superseded by [1080](../1080-recipe-of-a-netcdf-series.md)

**How it showed.** The same request on two models wrote 2019 and 2020 to one `p_{year}.nc` ([661](661-two-requests-under-one-pattern.md)).

**Cause.** Another source may also be the next year's file, or a longer copy, so sources did not count.

**Fix.** A file records its sources, and the attributes by which CMIP and CORDEX name a model and its run. Those attributes must agree. If a new source has all the times that a file's source has in that file's period, up to 8 steps of one row are read from both, and must agree within their packing.
A digest of such a sample in each file would outlive its source. But every export would then read chunks that it has not selected, and could not allow for packing.

**Cost.** A file holds the names of its sources, without credentials. An export from another source plans both, and runs two small local jobs if their times overlap. A corrected copy under another name is refused.

**Still open, and not to be decided.** Two models that have no such attributes and no period in common are, byte for byte, what two years of one model could be. Nor is there anything to compare with if the earlier source is gone,
or was rewritten under its name. One in another bucket is not read, since anybody may have written that name into the file.

**Tests.** `test_another_model_adds_no_period` and `test_a_longer_copy_of_the_source_adds_a_period`. `test_another_model_without_a_name_or_a_common_year_adds_no_period` is expected to fail.
