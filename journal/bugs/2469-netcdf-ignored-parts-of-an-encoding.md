# 2469: A NetCDF result ignored parts of its encoding

Subsystem: NetCDF results

**Found by** independent testing of the connectors, e17.

**How it showed.** A source's ancillary variable kept float64, and `complevel` without `zlib` did nothing.

**Cause.** Every ancillary variable was taken for a count, and the level was used only beside `zlib`.

**Fix.** A count is known by its standard name, and a level or `shuffle` alone applies to the default deflate.

**Test.** `test_an_encoding_without_a_name_covers_a_sources_ancillary_variable` and `test_a_level_of_deflate_needs_no_zlib_beside_it`.
