# 2304: Of two corrections in place, one was lost

Subsystem: Updates and edits

**Found by** independent testing of stored results, c24.

**How it showed.** Two processes each masked one latitude of a store with `mode="r+"`. Both succeeded, and one mask was gone.

**The cause.** The loser of the race made its patch again from values that it had computed from the earlier store.

**The fix.** An edit with the store among its sources, by any link or glob, commits only on the state that was opened before its job. Otherwise the job runs again. Values that xarray has read from the store before the call are data like any other.

**The test.** `test_a_correction_in_place_is_computed_again_after_another` in `tests/api/test_simultaneous_edits.py`.
