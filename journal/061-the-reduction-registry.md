# 061: One registry of reductions

Subsystem: Reductions, expressions and climate indices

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

## An independent reading

An engineer who was given only the repository explained the recovery from a lost owner correctly, and added `count_above`. That was an easy
test: `count_above` is the guide's own example, so the accumulator was copied and not written. It shows that the guide's steps work, and says little about
a reduction that the guide has not foreseen. Even so it found these faults:

| Found | Changed |
|---|---|
| "No other code needs an edit" was false for an integer result, which took three more files in two crates. | `ResultType::Integer`. The guide lists the result types. |
| `ResultType::Count` looked right for any count, and means only the shared array of valid values. | It is `ValidCount`. |
| The example was compiled and never run. It gave NaN where all values are missing, and xarray gives 0. | It has `finish_without_values`, and the law suite runs it. |
| Of four values of `float32(0.1)` the example counts 4 above 0.1, and xarray 0, because values arrive as float64. | The guide warns of it, and a test shows it. |
| A repeated reduction was refused with advice about quantiles, and a missing parameter as if it were an empty one. | Both errors say what is wrong. |
| The architecture's account of a lost owner differed from the code in four places, and used words that it had not defined. | It is corrected, and defines them. |

An integer has no NaN, so a cell without a result needed a rule:

| Option | Outcome |
|---|---|
| Fill with -1, like the valid count. The reader tried this. | A cell below `min_count` read as -1, which marks an absent chunk, and the reference promises NaN. |
| Fill with the least int64, and always declare it as `_FillValue`. | xarray would read every such result as float64. |
| Store float64 if a cell may have no result, as `min` and `max` do (journal 042). | Each task would have to carry that choice to the owners, which changes a message. |
| **Fill with the least int64, and declare it only if the request has a `min_count` or an empty period.** | Chosen. xarray reads int64, or float64 with NaN where a cell may have no result. Only the metadata differs. |

Where the fill value is not declared, an absent chunk reads as -2^63 with a count of -1, as for `min` and `max` of int64.
With the example registered for a trial, two nodes gave xarray's values and its type in all four cases: with and without `min_count`, and with and
without an empty month. The lasting tests check the kernels and the attributes apart, since no request can name the example.
