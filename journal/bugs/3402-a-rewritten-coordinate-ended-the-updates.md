# 3402: A coordinate that xarray wrote again ended the updates of a repository

Subsystem: Updates and edits

**Found by** independent testing of updates, o12 and o14.

**How it showed.** xarray added a mask, and every update was refused: `/cell` or `/crs` "has been changed".

**Cause.** Only a coordinate of exactly one chunk was compared by its values. A long one has several, and Zarr stores none for a `crs` of 0.

**Fix.** If the run would write the coordinate as the last one did, it compares each of its own chunks with the tip's. An absent chunk equals one of fill values. That needs no old manifest, so it works after a garbage collection. `verify` uses the same comparison.

**Test.** `test_xarray_may_write_any_coordinate_again` and the next.
