# 1644: GRIB names, grids and valid times

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

**Names.** A table of a hundred parameters left GEFS's rain without a name.

| Option | |
|---|---|
| A longer table by hand | A name depends on the level, the statistic, the centre and the version of the tables. |
| Link ecCodes | A C library and its definitions on every node. |
| **Embed its rules** | Chosen: 26,000 rules in 192 KB, unpacked when the first GRIB field is named. `NOTICE` gives the credit. |

The test draws rules, has ecCodes write a message near each, and compares name and units. It corrected two guesses: among rules with the same keys the last wins, not the first; and ECMWF's files with tables up to version 33 have rules of their own.

**Reduced and HEALPix grids** have the one dimension `values`, as in cfgrib. Nothing is interpolated. A region of a reduced grid is refused.

**Valid times.** ERA5's accumulations lie on `time` and `step`, and a month's first and last forecast are cut. A cell without a field is NaN if its valid time lies outside those of all fields. One inside is still a lost field, and fails the job.
`--by valid_time=day` opens the files along `valid_time`, as cfgrib's `time_dims` does, and is refused if two fields have one valid time.
