# 246: `verify` did not notice a changed `valid_range`

Subsystem: Committing and verifying Zarr results

**How it showed.** With `valid_range` removed from a rechunk, `verify` passed, and its mean was -2282 for 290 (j06).

**Cause.** The digest of a document covered only the attributes by which xarray decodes. Gridshift and netCDF4 also mask by the range.

**Fix.** The digest covers the range, and the attributes that define a calendar. The record of a result's contents says which digests it holds, so older results still verify.

**Cost.** That record has one more field.

**Test.** `test_a_changed_valid_range_is_damage`.
