# 1181: Missing weights fail a weighted statistic

Subsystem: Reductions, expressions and climate indices

**The problem.** xarray raises an error for weights with NaN. Gridshift did so for an xarray object, but took a missing lazy weight for 0, also with `--weights`.
An area field with a hole thus gave the mean of a smaller region.

| Option | Cost |
|---|---|
| Compute `weights.isnull().any()` when the request is written | A job before the job, and no help for a saved plan or the command line |
| Let a missing weight make the result NaN | Neither xarray's answer nor an error, and a later reduction skips it |
| Refuse lazy weights without `fillna` | Refuses every sound area field |
| **A function in the expression that fails at NaN** | One comparison for each weight, in the pass that multiplies |

**The choice.** `checked_weight` passes its argument on. Python and the command line put it around the weights, so every weighted statistic has it.
Only the weights that a result needs are checked: a selection that leaves out the hole succeeds.

**What stays.** A cell of weight 0 is left out even if its value is infinite. xarray gives NaN there, which is no number that anybody wants.

**The tests.** `test_a_missing_weight_fails_the_job` and its neighbours in `tests/api/test_statistics.py`.
