# 935: A Zarr result kept a coordinate that its function had dropped

Subsystem: Users' functions

**How it showed.** `height` was gone from what `to_zarr` returned, and back when the store was opened again ([722](722-dropped-coordinates-and-scalars.md)).

**Cause.** A plan could not say that a coordinate is gone.

**Fix.** An output of `write` has `drop_coordinates`. A group leaves out what all its outputs drop, unless that is a dimension.

**Cost.** The plan's format has a new version.

**Tests.** `test_a_coordinate_that_a_function_drops_is_not_stored` and `test_a_store_keeps_the_coordinates_that_any_of_its_variables_has`.
