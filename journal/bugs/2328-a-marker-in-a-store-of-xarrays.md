# 2328: An append put a marker in the place of an absent chunk

Subsystem: Updates and edits

**Found by** independent testing of buckets, n03.

**How it showed.** A write to a store of xarray's was never answered, so its key was guarded. xarray later removed that chunk, as it does one of only NaN. After the next append the store could not be read.

**The cause.** A guest's claim ends by the steps of a deletion, which puts a marker at every guarded key that is free.

**The fix.** The end of a guest's claim writes no marker. If the unanswered write does arrive after another program has freed its key, it stays, as any late write among programs that share plain Zarr does.

**The test.** `test_a_write_that_was_never_answered_leaves_an_absent_chunk_absent` in `tests/faults/test_interrupted_edits.py`.
