# 3062: A saved reduction of all dimensions left one on another archive

Subsystem: Reductions, expressions and climate indices

**Found by** a lead from testing saved plans.

**How it showed.** The plan of `x - x.mean()`, run on an archive that also has levels, subtracted the mean of each level.

**Cause.** Python wrote the names of the dimensions that it saw.

**Fix.** The operator also says `is_total`, and the planner refuses an array with any other dimension. Plans that were saved earlier do not say it.

**Test.** `test_a_saved_reduction_of_all_dimensions_leaves_none_on_another_archive`.
