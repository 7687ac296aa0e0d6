# 2418: Parameters of a projection were not compared if they were text

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

**Found by.** The list of known bugs, X5.

**How it showed.** Files with another sweep axis, or with numbers as text, were joined.

**Cause.** Only numbers that both files have were compared.

**Fix.** Numbers as text, the axes of a scan, EPSG codes, and parameters that are 0 by default are compared too. A projected file is not joined with one that has no grid mapping.

**Test.** `test_any_one_change_in_any_one_file`.
