# 809: `source(ds)` lost the corrected units of a coordinate

Subsystem: xarray objects as sources

**How it showed.** After `ds.level.attrs["units"] = "Pa"`, the result of `source(ds)` had the file's `hPa` again.

**Cause.** The labels of the object and its files were compared, but not their units.

**Fix.** A dimension gets the object's labels, with their attributes. For another coordinate the object is copied.

**Cost.** Such a copy is refused above 1 GiB.

**Test.** `test_corrected_units_of_a_coordinate_are_kept`.
