# 521: The cache of headers ignored `--settle-time`

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

**How it showed.** By reading. The documents advise a longer `--settle-time` for slow writers, but a file's headers were cached after 10 s.

**Cause.** The planner's subprocess did not know the option.

**Fix.** The call holds it, and it is part of a shard's name. So a command without nodes cannot fill the shards of nodes that wait longer.

**Cost.** Such nodes index each file once for themselves. The protocol has a new version.

**Test.** `test_nodes_with_a_longer_settle_time_trust_no_index_of_a_newer_file`.
