# 2402: A 404 for an array's metadata dropped the array

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

**Found by.** The list of known bugs, X3.

**How it showed.** Without consolidated metadata, a result had no times.

**Cause.** A folder without a document was taken for no array.

**Fix.** In a bucket, a member's document is absent only if the listing of its folder lacks it too. That costs a listing for each absent document. A coordinate's folder with chunks and no document is an error anywhere.

**Test.** `test_one_404_for_a_coordinate_changes_nothing`, `test_a_coordinate_that_has_lost_its_metadata_is_noticed`.
