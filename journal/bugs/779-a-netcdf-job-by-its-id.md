# 779: `Client.job(id).result()` gave a wrong error for a NetCDF result

Subsystem: The Python client and the command line

**How it showed.** `Client.job(id).result()` of a job that wrote NetCDF said that the file had been overwritten or removed, and advised `gridshift.open` ([766](766-an-overwrite-found-by-its-id.md)).

**Cause.** The hidden Zarr result goes once the files are written, and the files were then searched for its claim.

**Fix.** The error says that the output is NetCDF, and how to open it. The files are not opened, since they do not record which job wrote them, and might be another's.

**Cost.** None.

**Test.** `test_a_job_that_wrote_netcdf_says_how_to_open_it`.
