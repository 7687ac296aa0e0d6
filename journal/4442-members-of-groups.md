# 4442: `map` over groups, and seasons

Subsystem: The Python client and the command line

**The problem.** `groupby(...).map(func)` is how xarray's tutorials standardise by month. `SeasonGrouper` and `SeasonResampler` were refused too.

xarray groups a Dataset that has only the coordinates and each element's position. Its iteration gives the members, and its own `map` of a counter gives the labels of the result, with the empty groups, for any grouper and any number of keys.

| Option for `map` | Verdict |
|---|---|
| Run `func` on tiles, as `apply` does | `func` usually calls Gridshift's own functions, and may reduce over space. It would also need a grant. |
| Call `func` once, on a group that turns each reduction into a grouped one | One branch for any number of groups, but wrong for anything that looks at labels or positions. |
| **Select each group, call `func` on it, and concatenate** | Chosen. The plan grows with the groups, so more than 128 are refused, and the refusal shows the call inside `apply`. |

xarray's `resample(...).map` drops the labels of time if the function keeps that dimension. So does this.

Seasons may overlap. Their members are selected, with repeats, and grouped by their labels, so the engine needs no new key.
