# 2420: A damaged member of a zip file was read as data

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

**Found by.** Independent testing of earlier suspicions, g25 and W15.

**How it showed.** One flipped bit gave a wrong mean.

**Cause.** No CRC was compared, since jobs read only parts of members.

**Fix.** Readers check each chunk of a zipped Zarr store, at no further request. A NetCDF or GRIB member is read whole once, when it is indexed, and a shard whenever a job is planned. So the first plan reads all of such a zip file, and one that takes longer than planning may last must be unpacked.

**Test.** `test_a_damaged_member_of_a_zip_file`.
