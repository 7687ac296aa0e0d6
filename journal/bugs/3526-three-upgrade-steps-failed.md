# 3526: Three steps of the upgrade failed as they were written

Subsystem: Sources that change, resuming and upgrades

**Found by** independent testing of Python and sources, q05 and q13.

**How it showed.** The call that the changelog gave for files with different bounds was refused. So was `map_blocks` after the same `chunk` had been called again, with the advice to call `chunk`.
And a regridded series of 0.7.0 that was continued with `series=` was no source, since only its new files had bounds.

**Cause.** The first also needs `join="override"`, which its refusal says. The second must name the concatenated dimension, which nothing said.
In the third, `series=` vouches that the files belong together, but cannot give the old ones their bounds. A join must refuse those ([2414](2414-differing-bounds-were-dropped.md)).

**Fix.** The changelog says all three, and the second refusal shows the call. Such a series is best written again, or else is read with `open_mfdataset`.

**Test.** None was added, since only words changed. Each call was run as the changelog now gives it.
