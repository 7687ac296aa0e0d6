# 2700: Other data at the same path continued a series of NetCDF files

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

**Found by** the list of known bugs, W12.

**How it showed.** `NAME_{year}.nc` took a year of other data whose attributes were the same, and of another model as the second operand.

**Cause.** A file recorded nothing of the values along time that it was made of, and only the first source's attributes (journal 2466).

**Fix.** A file records up to 24 dated values of each variable, from three chunks that the job has read. A later request reads those of its neighbouring files again. If over two thirds differ, it adds no period. The attributes of all sources count.

| Option | |
|---|---|
| The versions of the chunks | It refuses after each copy or rechunk. |
| A hash of a step | It refuses a download that is packed anew. |
| Read all earlier years again | Adding a year would cost as much as the series. |
| **Some values, compared within their packing** | Chosen: `crates/formats/src/samples.rs`. |

An overwrite that adds no file only warns, or a corrected archive could not be written again year by year.
The client reads about a dozen chunks of each variable, and none over 1 GiB. The sampled values are stored in the file.

A source that holds only the new year cannot be compared. It has the same bytes whether or not it is meant to go with the earlier one, as in a loop that downloads each year to one name.

**Test.** `tests/formats/test_netcdf_series_sources.py`.
