# 2467: Overwriting a pattern dropped the steps that its source had lost

Subsystem: NetCDF results

**Found by** independent testing of suspicions, g22.

**How it showed.** January vanished from `max_2001.nc` when the same command ran on a rolling source.

**Cause.** An overwrite replaced any file that the same request had written.

**Fix.** That exception is gone. Independent testing of this fix (r06) then replaced a year's sum by that of two months, so the counts of one series are compared too. To give steps up, remove the file or name it in full.

**Test.** `test_a_pattern_keeps_the_steps_that_a_rolling_source_has_lost`, which replaces the case of another test that asserted the loss.
