# 771: Telling uncounted NetCDF records from padding by their values

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

Status: superseded by [1141](../1141-extra-bytes-are-refused.md)

**How it showed.** One record past the count of a classic NetCDF file, or any number without a coordinate, was left out with status 0 ([769](769-padding-and-two-waits.md)).

**Cause.** [811](811-records-that-were-never-counted.md) looked only at labels.

**Fix.** Three samples of each variable are read from the last counted record and from the next. The next is data if it has values other than zeros, fill values or one repeated byte,
and either the file ends with a record, or three quarters of those values have a sign and a magnitude that the counted ones have. Random padding has neither.

A single record is still passed over if it is unfinished: cut short, or with a sample of only fill values where the record before had none. A writer that syncs after each record leaves that, also while it runs.
The earlier test called a whole record unfinished. It now cuts that record short.

**Still open.** Records without a label that have only zeros or fill values are padding, byte for byte.

**Cost.** Six small reads for each variable, only of a file that is a record longer than its count. The cached indexes have a new format. A file whose count was lowered on purpose is refused, until `nccopy` has copied it.

**Tests.** `test_any_record_that_was_never_counted_is_noticed` and `test_a_record_that_still_holds_fill_values_was_not_finished`.
