# 791: A file of one step replaced a day, and floats were joined as booleans

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

**How it showed.** A glob met `mean_2001.nc`, of one step, beside the daily `tas_2000.nc` and `tas_2001.nc`. The year's mean became the value of 1 January, with a warning. And a rechunk of a file of booleans and one of floats read as booleans.

**Cause.** A shared step may differ only if both files have more. The join counted the steps of all earlier files, and not of the one that has it. And the first file's attribute `dtype` stayed on values that had become floats.

**Fix.** That file's own steps count, and the attribute is dropped.

**Cost.** None.

**Tests.** `test_a_file_of_one_step_does_not_replace_the_first_of_another` and `test_floats_that_follow_booleans_stay_floats`.
