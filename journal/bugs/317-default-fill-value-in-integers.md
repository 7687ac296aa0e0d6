# 317: NetCDF's default fill value, -32767, was averaged as data

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

**How it showed.** One unwritten element of packed shorts turned a mean of 290 K into 177 K (a19).

**Cause.** Journal 105 took the default fill value for data in integers, as xarray does, because some writers pack their least value as -32767.
netCDF4 masks it. Either can be right.

**Fix.** The reader looks for that value, and fails the job as it does for a chunk that was never written. The error says how to declare either
meaning. A warning would have stood beside a wrong number.

**Cost.** Such variables are searched once as they are decoded. Archives that use -32767 as data need `--absent-chunks fill`. The protocol and the
plan's format have new versions.

**Test.** `test_an_unwritten_integer_is_not_averaged_in_silence`.
