# 2305: A killed call that was creating a store could not be repeated

Subsystem: Updates and edits

**Found by** independent testing of stored results, c08.

**How it showed.** Each repeat of `to_zarr(mode="a")` was refused, since the store held an incomplete result.

**The cause.** The store was opened for an edit before the call decided to create it.

**The fix.** Where there is no whole store, the call makes a plain run, which resumes its own request and refuses any other.

**The test.** `test_a_call_that_is_killed_as_it_creates_the_store_is_resumed` in `tests/faults/test_interrupted_edits.py`.
