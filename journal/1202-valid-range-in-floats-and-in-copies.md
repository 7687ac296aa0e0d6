# 1202: A `valid_range` in floats on packed integers, and the range of a NetCDF copy

Subsystem: Zarr, codecs and CF conventions

**A range in floats on packed integers** was always read as unpacked values (journal 1120). With a scale of 0.01 and the range 0.0 to 10000.0, a flag of 20000 then passed for the value 200,
with `apply` too. netCDF4 masks it. With a scale of 0.02 and 7500.0 to 65535.0, `apply` masked everything.

| Option | |
|---|---|
| Refuse every such range, as 0.6.0 did | It refuses NCEP's files, whose meaning is plain. |
| Decide by whether the unpacked range fits the type | With a scale of 0.1, both readings of 0.0 to 1000.0 fit. |
| **Take the unpacked reading only where a mistake cannot be silent** | Chosen. |

netCDF4 ignores a range that the variable's type cannot hold exactly, so that one is unpacked. So is one whose two readings fit the type and share no number, as NCEP's: if its writer meant stored numbers, the first value fails the job.
Any other is read as CF and netCDF4 read it. If its writer meant values, as in -3.0 to 45.0 with a scale of 0.01 and no offset, the job fails and shows both forms of the range, and `ignore` gives the answer.

**A NetCDF copy** renames a range that excludes a value (journal 1082), and named one in floats `unpacked_valid_range`. A later job on the copy took flags for data without asking, unlike one on a Zarr copy.
Both now get the prefix `source_`, and the NetCDF reader takes that off again.

Supersedes the range in floats of 1120, and the cost in 1082.
