# 808: Sound input was refused: `reset_coords`, grid mappings, partly written coordinates

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

**How it showed.** 0.5.0 read each of these rightly:

- An xarray object after `reset_coords("height")`, or opened with `decode_coords=False`: "would be the name of two arrays".
- Kerchunk's references to a grid mapping that has a dimension and no values: "is missing".
- NetCDF files whose projection is the same text in another case or spacing: "their grids differ".
- An auxiliary NetCDF coordinate with a `_FillValue` that was written only in part. It was left out.

**Cause.** [722](722-dropped-coordinates-and-scalars.md) added a scalar variable beside the files' coordinate of its name. [304](304-what-joined-coordinates-mean.md) and [306](306-lost-chunks-of-coordinates.md) were too strict.

**Fix.** Such a scalar stays the files' coordinate, and the object is copied if the two differ. A grid mapping needs no values. Case and spacing do not count. What a coordinate's `_FillValue` masks is missing.

**Cost.** None.

**Test.** `test_a_scalar_variable_that_its_file_names_as_a_coordinate`, `test_a_grid_mapping_needs_no_values`, `test_a_projection_as_text_may_differ_in_case_and_spacing` and `test_the_unwritten_part_of_an_auxiliary_coordinate_is_missing`.
