# 3100: Sampled values let other data continue a series of NetCDF files

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

**Found by** independent testing of sources, z09, z11 and z13.

**How it showed.** `NAME_{year}.nc` took a year of other flags, or of other data after one request had written twenty years. It refused an equal base period that had been rechunked.

**Cause.** A request kept 24 distinct values from three chunks, and a third of them had to agree (journal 2700). A computed baseline was known only by the checksums of its tiles (journal 2701).

**Fix.** One rule: a period is added only if the source still has the values that the other files were made of.
Each file records, for each day of its input, a sum of the hashes of the values with their dates and cells. That does not depend on chunks, and one other value changes it.
Where the type or the packing differs, a sum with pseudo-random weights must agree within the rounding. A source that covers the same time with other steps is other data too. The first version missed that if some steps of each day were the same, as with daily values after 6-hourly ones (independent testing, m51).
A day whose chunks have since been deleted or damaged is not compared; the first version missed that for integers (m57).
Two baselines are equal if the values that they were made of are, whatever their tiles.

| Option | |
|---|---|
| More samples | It is the same rule, with rarer misses. |
| The chunks' versions | It refuses each copy, each rechunk, and each append to a single file. |
| Compute the earlier files again | Each would have to hold its plan and its functions, and a repacked download would be refused. |
| Hash on the nodes | The hash would have to pass through receipts, checkpoints and caches, and cached results read no input. |
| **Digests of days, by the client** | Chosen: `crates/formats/src/input_digests.rs`. |

**Cost.** The client reads up to 256 MiB of each variable to record, and as much before and after the job to compare, nearest files first. After a rechunk it may read more, but no more than a job for that file would.
A year of days adds about 21 kB to a file for each variable. A corrected earlier year must now be written again before another is added.

Of a larger input, whole chunks are taken, evenly spread, with the first and the last steps among them. A source that equals the earlier one in all of those is that data set with a correction, which leaves an earlier file outdated as it does any result.
A base period is never judged by a part. If it is larger and its tiles have changed, it is refused, and `series=` settles that.

**What no reader can tell.** Write 2019 from `in.nc`, and replace that by a file with only 2020. A loop that downloads each year to one name does so, and so does a user who has changed models. The source, the series and the request have the same bytes in both.
The loop is the common one, and is accepted. The same holds for files of 0.7.0, which recorded nothing of their input.

**Test.** `tests/formats/test_netcdf_series_sources.py`. This supersedes journal 2700, and the last paragraph of 2701's fix.
