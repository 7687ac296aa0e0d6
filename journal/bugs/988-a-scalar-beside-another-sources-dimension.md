# 988: A scalar coordinate clashed with a dimension of another source

Subsystem: Selections, labels and coordinates

**How it showed.** `usual` was a stored field with the scalar coordinate `level`. `usual - z.sel(level=500)` was refused, as "the name of two arrays". `(usual - z).mean("level")` was labelled 500 hPa.
In `merge([tas, wind])` of two files, the wind got the height of 2 m. xarray refuses to merge those.

**Cause.** A scalar of the job's own source was compared only with the scalars of other sources, and one array that it was true of sufficed.

**Fix.** As in xarray, it does not label an array that has a dimension of its name, or that had one until it was reduced.
Python leaves it out of a Dataset whose sources disagree about it, as the engine does for GRIB's variables.

**Cost.** The temperature then lacks its height too. A `DataTree` keeps it. Python reads the metadata of each source once more for a Dataset of several.

**Tests.** `test_a_scalar_coordinate_gives_way_to_the_dimension_of_another_source` and the two after it.
