# 561: Joining `groupby` results with different years failed

Subsystem: The Python client and the command line

**How it showed.** A step on a Dataset of two `groupby("time.year")` results with different years ended in a `ValueError`, or left a variable out. 0.5.0 answered some of these rightly.

**The cause.** The join of [journal 269](269-joining-a-dataset.md) numbered the years only of the variable that it reindexed. The other's were still `time` to the engine.

**The fix.** If one variable lacks years, those of all are numbered.

**The cost.** None.

**The test.** `test_variables_with_different_years_can_be_joined`.
