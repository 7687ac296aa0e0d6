# 2606: Of two corrections through an xarray object, one was lost

Subsystem: Updates and edits

**Found by** a lead from independent testing of [2304](2304-an-edit-that-reads-its-store-is-computed-again.md).

**How it showed.** Two calls of `(source(gridshift.open(store)) + 1).to_zarr(store, region="auto")` both returned, and added 1.

**Cause.** Such an object is copied, so the edit did not know that it read its store.

**Fix.** Before a lazy xarray object is copied, the edits in its store's `history` are noted. An edit's line now names its arrays. The call raises `ResultReplaced` if a later edit has written the same array in an overlapping region. Earlier calls of the same thread do not count, so a loop or an undo works. The copy cannot be made again, since the object may belong to an earlier revision.

**Test.** `test_a_correction_through_xarray_undoes_no_other`.
