# 1041: Python keeps no schema of its own: `Form` is replaced by the planner's schema and `relabel`

Subsystem: The Python client and the command line

**The problem.** Python's `Form` had ten fields, was used in 18 files, and reshaped each result after reading it. So `xarray.open_zarr` showed something else than
`compute()`, and nine cases of coordinates were expected failures. [Journal 1020](1020-one-schema-for-each-array-in-the-planner.md) gives the planner the whole schema. This is Python's half.
It supersedes journals 672, 675 and 703.

## What Python still knows

| Option | Verdict |
|---|---|
| Nothing: ask the engine at every call | Rejected without building it. Each question starts a process that reads the source's metadata, which takes seconds for thousands of files. |
| The names of each variable's dimensions | Chosen. They decide which variables of a Dataset get an operator. The random programs check them against every result. |

The methods that only relabel (`api/relabel.py`) run xarray's own method on the template. That checks the arguments in xarray's words, and gives the order and the labels
to ask for, so none of its rules is written again.

## Datasets

In xarray all variables share the coordinates: after `ds.isel(time=0)`, the land mask has the scalar `time` too. In the plan each array has its own, and the writer unites them.

| Option | Verdict |
|---|---|
| Share after every step that makes a coordinate | Rejected: an operator for each variable and step, in a plan that has room for 512. |
| Share when a variable is taken out, and only if a step may have left the variables unequal | Chosen. It costs one question to the engine, and none for a Dataset as it was opened. |

A Dataset used to carry a second chain of operators for all its variables at once, which each method had to keep up or discard. `api/chains.py` now finds the variables
that went through the same steps when the plan is written. A hundred variables with a land mask are two chains, where they could be a hundred.

## What was rewritten after the fact

`as_operand` changed a grouped `count` into a sum when something read it, since xarray has NaN for an empty period and the store had 0. The planner now does that when it
binds a `count` that is `like` xarray's, and only if a group is empty. `idxmax` of float32 labels is followed by a cast. Both results are now xarray's, read further or not.

Two things still happen after reading, and neither touches a label. Variables with different labels are stored in groups of their own, and joined by xarray. `compute` narrows extremes
of float32, because a compact job could not be served from the cache.

## What the random programs found

They now compare the set of coordinates, their dimensions and their values, also in what `xarray.open_zarr` reads, and draw the seven relabelling methods.

- `r95ptot` had the scalar `quantile` of its threshold.
- xarray keeps the auxiliary coordinates in `groupby("lat")` if each latitude is a group. Python shares them back, unless grouping has changed their order.
- One difference is declared (`filled` in `tests/support/fuzz/scope.py`): after a grouped `fillna`, xarray's key is a scalar if there happens to be only one group.

**A wrong guess.** `transpose` also transposes coordinates of several dimensions, as in xarray, so it could not put a function's output in order: `apply_ufunc` leaves those alone. Hence `reorder`.
