# 777: Uncounted NetCDF records of packed values were left out

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

Status: superseded by [1141](../1141-extra-bytes-are-refused.md)

**How it showed.** Writers of 16-bit integers were really killed, and up to seven finished records were left out with status 0 ([771](771-records-told-from-padding.md)).
And sound files with records of a few bytes, which the library had made in memory, were refused.

**Cause.** A killed writer's file seldom ends with a record, and the first byte of a packed value changes from day to day. Labels were not consulted for a single whole record.
Padding ends with a short record by chance.

**Fix.** Packed values are data if they are smooth, and not one value repeated, as memory often is. Two rising labels count however many records are whole. Where labels can tell, it does not count that the file ends with a record.

**Still open.** Without labels, rough values in a new range pass for padding, and padding that ends with a short record passes for data. Each has a test that is expected to fail.

**Cost.** The cached indexes have a new format. A file that was padded with an earlier file's records is refused more often.

**Tests.** `test_uncounted_records_of_packed_values_are_noticed` and `test_padding_from_memory_may_end_with_a_short_record`.
