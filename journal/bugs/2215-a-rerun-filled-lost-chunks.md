# 2215: A plain rerun turned a result of 0.7.0 into NaN

Subsystem: Updates and edits

**Found by** independent testing of the fix, u02 and u05.

**How it showed.** The source had lost chunks, and the request filled them. The rerun became an update ([2200](2200-two-versions-of-a-result.md)) unasked. An update to other quantiles was refused.

**Cause.** 0.7.0 recorded no absences. Its results are judged by whole empty steps, and by labels that no source has.

**Fix.** A request that fills is never made an update, and quantiles are not compared. The first explicit update of such a result still cannot tell a lost chunk from an old gap.

**Test.** `test_a_plain_run_that_fills_does_not_replace_it` and `test_its_first_update_may_ask_for_other_quantiles`.
