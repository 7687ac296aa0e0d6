# 770: A GRIB message that was overwritten by zeros passed for padding

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

Status: superseded by [1141](../1141-extra-bytes-are-refused.md)

**How it showed.** A message that had been overwritten by zeros passed for padding, and its day was left out with status 0 ([769](769-padding-and-two-waits.md)).

**Cause.** Any zeros between messages were skipped.

**Fix.** A file's index has the runs of zeros that its padding does not explain: its least gap, the block at whose multiples all messages start, or a block that fills the file.
A variable is refused if such a run lies at a hole in its labels that it could have held. It is also refused if messages would fill the run exactly, unless its labels go on evenly across it.

**Tried.** A first rule took any uneven labels near a run for a hole. It refused 78 of 896 sound sources: with seven kinds of padding, in blocks, concatenated, and with real gaps in time.
The present one refuses none of them, and 410 of 492 damaged ones.

**Still open.** The rest are what a padded file could be. Most have lost their first or last message, whose length is unknown since the packing varies, or which ends at a power of two.

**Cost.** The cached indexes have a new format. Irregular padding just at a real gap is refused. `grib_copy` removes it.

**Tests.** `test_grib_zeros.py`.
