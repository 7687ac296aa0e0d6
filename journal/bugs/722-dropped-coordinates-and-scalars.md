# 722: `map_blocks` kept dropped coordinates, and `source(ds)` lost scalar variables

Subsystem: Users' functions

Status: partly superseded by [935](935-dropped-coordinates-in-a-store.md)

**How it showed.** A result of `map_blocks` had a `height` that its function had dropped. `source(ds)` left out `ds.total`.

**Cause.** The engine copies coordinates from the input, and scans only arrays that have a dimension.

**Fix.** A variable's form lists the coordinates that its template lacks, until another operand brings one back. A number without dimensions becomes a literal of one element, whose dimension a map drops.

**Cost.** Like any variable that lacks the reduced dimension, such a number is left out of a reduction, with a warning.

**Later.** The Zarr store itself held the coordinate until [935](935-dropped-coordinates-in-a-store.md).

**Test.** `test_a_dropped_coordinate_comes_back_only_with_another_operand` and `test_a_scalar_variable_is_kept`.
