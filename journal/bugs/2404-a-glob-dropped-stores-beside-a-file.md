# 2404: A glob dropped the stores beside a file

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

**Found by.** Independent testing of connectors, e07.

**How it showed.** Of four yearly stores, only the zipped one was read.

**Cause.** Folders were looked for only if no file matched.

**Fix.** One walk gives all files and folders that match. If there is a folder, each match is opened as a member of the set, a NetCDF file too. So a stray folder that a glob matches is now refused, as a stray file was, unless it holds only plots, logs and the like.

**Test.** `test_globs.py`.
