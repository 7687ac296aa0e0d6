# 2715: A mask or weights dropped the grid mapping

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

**Found by** independent testing of sources, x08.

**How it showed.** A CORDEX result had no rotated pole.

**Cause.** An expression kept only the attributes that all its operands have.

**Fix.** It keeps a `grid_mapping` on which the operands that have one agree.

**Test.** `test_an_operand_without_a_grid_mapping_does_not_remove_it`.
