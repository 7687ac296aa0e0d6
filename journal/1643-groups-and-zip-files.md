# 1643: Groups and zip files

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

**A NetCDF group** is named as one of a Zarr store is: `SOURCE/GROUP`. An option would have had to pass through the command line, Python, plans and every cache key, which the location does already.
A group inherits the coordinates of its dimensions from those above it, as CF says.

**A zip file** from the CDS, or around a Zarr store, has members that are stored as they are.

| Option | |
|---|---|
| Unpack to scratch | Each node needs the copy, and a change of the original goes unnoticed. |
| **Read each member where it lies** | Chosen. A member is a base offset in its file, whose version is checked like any other's. |

A deflated member cannot be read in ranges, so it is refused as that, and so is a `.gz`. A member's CRC is not checked, since a job reads only parts of it.
`rawzip` parses the directory: it has no dependencies, and reads through the caller's reader.
