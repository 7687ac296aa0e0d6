# 2650: `regrid` filled the gaps between evenly spaced lone rows

**Found by** the work on [2505](2505-holes-were-filled.md), which left it open.

**How it showed.** After `where(mask, drop=True)`, islands of one row gave values to the sea between them.

**Cause.** By their labels they look like a coarser part of the grid.

**Fix.** The source still has the dropped rows. Holes are now also sought among the positions that the rows have in the sparsest source that has them all. Steps may change gradually, as after thinning, but not jump. An uneven selection costs one more look at the source's metadata.
A sponge that is cut out of a finer grid by `isel` now has holes too. An archive that is stored with such rows and no bounds has the same bytes as a sponge, and is one.

**Test.** `test_nothing_is_filled_between_evenly_spaced_lone_rows`. The test of sponges now stores its sponge.
