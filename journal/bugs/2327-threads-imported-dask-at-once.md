# 2327: The first edits of several threads raised `ImportError`

Subsystem: Updates and edits

**Found by** independent testing, as the lead X22.

**How it showed.** One call failed after it had written its data.

**The cause.** xarray imports Dask at its first use, and Dask's circular imports fail in two threads at once.

**The fix.** An edit first imports Dask, under a lock.

**The test.** `test_threads_that_make_the_first_edits_do_not_import_dask_at_once` in `tests/api/test_simultaneous_edits.py`.
