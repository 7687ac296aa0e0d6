# 2406: Folders and zip files dropped data with another extension

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

**Found by.** The list of known bugs, X1, and a search for the same mistake.

**How it showed.** `.h5`, `.zip`, `.nc.gz` and `.zarr` were passed over beside `.nc`, and stores beside a zipped one.

**Cause.** The first kind that had any entry won.

**Fix.** Whatever is named as data is read or refused. Stores or zip files beside plain files are refused, since they are as often made from those as they continue them. An archive whose contents lie beside it is passed over, which is how downloads are kept. The first version went by the names of a zip file's members, and a second tester (r01) showed that the CDS calls them all `data_0.nc`. So copies are compared by their CRC at each plan, and over 512 MiB of them in one zip file are refused.

**Test.** `test_globs.py`.
