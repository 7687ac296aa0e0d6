# 2663: Saved plans of a bootstrap, `round` and `broadcast_like` were wrong on another archive

Subsystem: The Python client and the command line

**Found by** independent testing, x01, x05 and x10.

**How it showed.** Years were dropped, floats were not rounded, and new values got old dates.

**Cause.** Each had read the archive's labels or type, and pinned nothing.

**Fix.** The bootstrap pins its times, and `broadcast_like` the other array's labels if it has the same source. The `round` of integers makes the planner bind `~` of them, which it refuses for floats. That message does not name `round`.

**Test.** `test_a_saved_plan_is_refused_for_an_archive_that_needs_another`.
