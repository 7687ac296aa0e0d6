# 4265: A long header, a passing marker, compound attributes and units of coordinates

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

**A sound classic file of one step was refused.** The old bytes after its record passed for a next time, since one step gives no spacing ([3105](3105-the-rest-of-a-long-header.md)). In five files, with each of two builds of the library, they repeated the bytes 8 KiB earlier. Sixteen such bytes at the place of the next time now show that none was written.

**A healthy chunk was called corrupt** if an update's marker came and went before the leader first listed it. The leader now has a child decode that chunk once more, and the attempt is repeated if that works. A shard or a NetCDF file that lies behind several inputs is not read again. Updates put no markers in the latter.

**A copy dropped NetCDF's compound attributes.** They are now JSON objects.

**An append ignored the units of a coordinate** if only one side had them. It is now refused like a variable, unless neither side has any.
