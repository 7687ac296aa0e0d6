# 2358: Attributes that pack or mask values were dropped

Subsystem: Selections, labels and coordinates

**Found by** independent testing with real work, h11 and h13.

**How it showed.** A copy of undecoded data read 282.7 K as 270 K. `assign_attrs(missing_value=-999)` left -999 as data.

**Cause.** The engine decodes by such attributes, so they were removed, and nothing put them back.

**Fix.** Python follows them through the graph. To store the values it decodes them, and makes the attributes their `encoding`. Writing the attributes beside the bare numbers would have needed its own rules for Zarr 2, NetCDF and appends, which the encoding has already. Arithmetic drops them with the units, since that is how users unpack by hand. A sum or a spread of packed numbers, and packed labels, are not stored. An assigned valid range is now written, unless it is a source's own. Such a copy needs memory for whole tiles.

**Test.** `tests/api/test_undecoded.py`.
