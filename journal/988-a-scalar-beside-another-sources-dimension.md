# 988: A scalar beside another source's dimension

**How it showed.** `usual` was a stored field with the scalar coordinate `level`. `usual - z.sel(level=500)` was refused, as "the name of two arrays". `(usual - z).mean("level")` was labelled 500 hPa.

**Cause.** A scalar of the job's own source was compared only with the scalars of other sources.

**Fix.** As in xarray, it does not label an array that has a dimension of its name, or that had one until it was reduced.

**Cost.** None.

**Test.** `test_a_scalar_coordinate_gives_way_to_the_dimension_of_another_source`.
