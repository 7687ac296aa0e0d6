# 4441: The job checks the mask that `dropna` has computed

Subsystem: The Python client and the command line

**The problem.** The labels of `dropna` depend on values, and every later step needs them. So they are computed at the call. If the source is corrected before the job runs, or a saved plan runs on another archive, the plan would drop a day that now has data.

| Option | Verdict |
|---|---|
| Pin the labels of the dimension, as `isel` with a list does | Sees a source that has grown, and not one that was rewritten. Kept, since it refuses before the job. |
| Put a digest of all input objects in the plan | Needs a listing of every chunk, refuses a rewrite that changes nothing that matters, and ends reuse. |
| Check only that the kept elements have no NaN | Costs no read, but misses a dropped label that has values now. |
| **Compute the mask again in the job** | Chosen. `checked_same` compares it with the plan's, and the result depends on that through `where(check, x, x)`. It costs the job a second pass over the array. |

`where(lazy, drop=True)` takes the same way.
