# 2410: All lead times got the first file's valid time

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

**Found by.** Independent testing of connectors, e01 and e16.

**How it showed.** A ten-day forecast was dated nine days early. A file for each forecast was refused.

**Cause.** A coordinate along time came from the first file with that step, and only scalars could gain a dimension.

**Fix.** One rule: wherever two files have one element of a coordinate, it is equal, or the coordinate gains the dimension that explains the difference, or the files are refused. Only copies of one step may differ, in what lies along time alone, such as `expver`. Attributes that say what values mean must agree, and any other is kept only if all files have it. So results lose the attributes that were true of only one file.

**Test.** `test_any_one_change_in_any_one_file` cuts a dataset at random, changes one thing in one file, and checks all that the result says at each file's place.
