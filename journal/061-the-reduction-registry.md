# 061: One registry of reductions

## The problem

The simplest new reduction needed edits in seven files of four crates and in Python. It could have no parameter, no second input, no
position and no result type but `float64`. `ddof` found its reductions by comparing names, after their results were written.

## The choice

A reduction is a `ReductionSpec` in a static list, and a request holds `Reduction`s: a spec with checked parameters. It is sent as its text, so
a new one changes no message. `idxmax` and `idxmin` were then added by one file and one line. Nothing here was timed: these are choices of design.

| Question | Chosen | Rejected |
|---|---|---|
| How does Python know the list? | It asks the binary once, when a reduction is first used, and makes each method with its signature and docstring. | A generated file: it would be a second edit, and could go stale. The price is that a type checker no longer knows the names of the methods. |
| How are files registered? | One line in a macro, which also declares the module. | Link-time collection (`inventory`): the order of help would depend on the linker. |
| Who turns a position into a label? | The planner binds the labels to the reduction, and a task carries those of its own sub-shuffle. They are thereby part of the cache key. Even labels take a few bytes, and uneven ones 8 each. | Storing positions and looking them up in Python: the stored result would be of no use to other readers. |
| How does an owner know positions? | If a reduction uses them, a block lists every piece (24 bytes each), where it would otherwise stack equal ones. | Always listing them: the main job would pay for it. |
| How do several inputs reach an accumulator? | A chunk holds them one after the other, in one encoding, and readers must aggregate. `cov` uses this in the kernels' tests. | An encoding for each input. Expressions will be evaluated to plain floats at the reader, so none is needed. |

## Missing dates in cftime calendars

The first design wrote a cell without values as NaN or as a masked integer, like any other. For `datetime64` both decode to NaT. With cftime,
xarray 2026.9 decodes a NaN **as the reference date, without a warning**, and fails on the masked integer. No stored value decodes to "no date".

So where xarray would use cftime, such a cell holds -2^63, also in a float array, and the attribute `cftime_fill_value` says so. Plain xarray then raises an
error instead of showing a wrong date, and only if a cell is empty. Gridshift's own Python gives NaN there, as xarray's `idxmax` does.

## What differs from xarray

With `skipna=False` xarray gives the label of the first NaN. Accumulators skip NaNs, so Python refuses that. Where all valid values are -inf,
xarray's `idxmax` may give the label of an earlier NaN, and ours gives that of the first -inf.
