# 238: `map_blocks` ignored the chunks of an xarray source

Subsystem: Users' functions

**How it showed.** `source(x.chunk(time=2)).map_blocks(anomaly)` gave -7, -5, ... where xarray gives -1, 1, ... (a17).

**Cause.** `source` forgot the object's Dask chunks. The page on functions said so, which helped nobody who had not read it.

**Fix.** The chunks are noted on the graph, and `map_blocks` sets them wherever `chunk` has set no others: as a length, or as years, months or days. If they are uneven, or the dimension was
selected or grouped since, it refuses. A dimension that the template lacks stays whole, since xarray has no answer otherwise.

**Cost.** Such a source needs a `chunk` in those two cases, even for a function that treats each element alone. Small Dask chunks make small tiles.

**Test.** `tests/api/test_user_functions.py`: `test_map_blocks_has_the_blocks_of_an_xarray_source`, and the test after it.
