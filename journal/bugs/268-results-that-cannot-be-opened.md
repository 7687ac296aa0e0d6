# 268: Results in chunks of a year had groups that xarray could not open

Subsystem: Plans and the planner

**How it showed** (c04, d02). With `chunk(time="year")`, anomalies of daily values were committed and verified, and nothing could open them.

**The cause.** The result was split into a group for each year. Only the source's labels are cut for a group, so each got all the periods.

**The fix.** A result is split only if its times are the source's. Besides, every result's metadata is checked when it is made, before DEST is
claimed: a group's arrays must agree about the length of each dimension, and no scalar may have a dimension's name.

**The cost.** Such a result has chunks as long as the longest year.

**The test.** `test_periods_in_chunks_of_a_year_can_be_opened`, `a_group_that_xarray_could_not_open_is_refused`.
