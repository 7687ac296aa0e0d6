# 2302: Of several calls that would create a store, all but one were refused

Subsystem: Updates and edits

**Found by** independent testing of stored results, c25.

**How it showed.** Three calls with `mode="a"` each had a variable for a store that did not exist. Two were told that it held another request's result.

**The cause.** Each found no store, and made a plain run.

**The fix.** Such calls take turns by the lock of [2301](2301-edits-take-turns-by-a-lock-with-a-heartbeat.md), which the creator holds during its job. It lies beside the store, since nodes of another account must make the store's folder themselves. It costs each `mode="a"` one more short process.

**The test.** `test_calls_that_each_would_create_the_store_all_arrive` in `tests/api/test_simultaneous_edits.py`.
