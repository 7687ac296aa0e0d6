# 814: The copy of an xarray object lost variables, or was decoded twice

Subsystem: xarray objects as sources

**How it showed.** In the copy that `source(ds)` makes, a variable `u/v` was gone, a coordinate with a `scale_factor` was scaled, and integers with `dtype="bool"` became booleans.
From files, a dropped `height` came back, and since [809](809-corrected-units-of-a-coordinate.md) corrected units of a dimension dropped the other coordinates along it.

**Cause.** Zarr takes such a name for a path. Attributes that decode were taken only from data variables. Only a dimension's dropped labels were looked for. New labels drop the coordinates beside them.

**Fix.** Such a name is refused. No array of the copy has those attributes. Dropped coordinates are left out as in [722](722-dropped-coordinates-and-scalars.md).
An object whose corrected dimension has other coordinates is copied.

**Cost.** That copy is refused above 1 GiB.

**Test.** `test_a_name_that_zarr_takes_for_a_path_is_refused`, `test_a_copy_is_not_decoded_again`, `test_other_coordinates_that_were_dropped_stay_away` and `test_corrected_units_of_a_coordinate_are_kept`.
