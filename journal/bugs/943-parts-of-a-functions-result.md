# 943: A selection from a function's result read the whole archive

Subsystem: Users' functions

**How it showed.** Two years of `resample(time="YS").reduce(f)` read all years between them, and July of `groupby("time.month").reduce(f)` read every month ([journal 700](../700-parts-of-a-result.md)).

**The cause.** A function finds its labels and its xarray arguments by the position of its block, which was counted from the first element. So its input could have no gaps.

**The fix.** An axis of a function may list the position that each element has in the whole. The child calls the function once for each stretch without a gap, or for each group.

**The cost.** The protocol and the stored plan have new versions. Along a dimension that the function keeps, over 64 stretches still cost their span, since each takes a call.

**The tests.** `test_a_list_of_a_functions_periods_reads_only_those`, and the two after it.
