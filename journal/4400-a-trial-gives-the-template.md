# 4400: `apply` finds its template in a trial, and checks every block against it

Subsystem: Users' functions

Supersedes the building of operators in [4020](4020-all-outputs-of-one-call-are-one-operator.md) and [3881](3881-the-units-of-a-functions-result.md), whose rules stay.

## The problem

Eight of 41 studies stopped because xclim, xsdba, xskillscore or MetPy rejected a lazy array. The detour was `map_blocks`, which needs chunks and a template. xclim fails on the empty blocks from which xarray guesses one, and the obvious template was wrong for xclim 1.0.

## Where the template comes from

| Option | Verdict |
|---|---|
| One real tile | In an archive of maps, one cell's series costs as much as the whole job. |
| Empty blocks, or a Dask stand-in | xclim fails on the first. The second needs Dask, and a function that never looks at values. |
| **The real labels of two cells along each other dimension, with stand-in values** | Chosen. |

Stand-in values suit the `units` (270 to 305 for K), since fits and range checks mind. If the function raises, six other kinds follow: fractions, 250 to 310, rising, falling, 0 and 1, NaN.
NaN among ordinary values was weighed and left out: `rolling().mean().dropna("time")` is right on complete data, and would have been refused.

## What depends on the values

The function is called again on the last cell alone, with other values. What differs is left out (an attribute, a coordinate) or refused (a shape, an index, `units`). What agrees may still depend on the values, so each real block is compared with it. Thus a stand-in's value is never stored unless the real data gives it too.
SPI's `number_of_zeros` is such a coordinate. A lazy array cannot carry it, so it goes with a warning.

Timestamps agree within one second, and differ on the nodes. A first version took them out on both sides, which would have failed a saved plan two days later and removed a forecast's own date. Now only the client does it, only for today's dates, and not for text that an argument had. Such an attribute is not compared.

## Variables that lack a dimension

| Option | Verdict |
|---|---|
| Send it as a literal if both trials agree, or take it from the input if it equals that | `(x > 400).sum()` is 0 in every trial. If the user picks only that variable, no block is ever checked. |
| The same, tied to a witness that every block computes | Right, but another stage and a second mechanism. |
| **Give the function all of that dimension** | Chosen. It is always xarray's answer, and above 2^27 elements a refusal that says why. |

## Functions that mix cells

`along` is the user's word, but `x - x.mean()` without a dimension is an easy slip, and gives plausible numbers. So a third call gets a block that shares one cell with the first. If that cell's result differs, and a repetition shows that the function is not random, it is refused.
Calling it on that cell alone was dropped before it was tried: NumPy adds float32 in another order for another shape, by enough to refuse an anomaly. Changing only the neighbours' values missed `shift(lon=-1)` and `w / w.mean()` of labels, so the block is moved by one.

## One path

`apply`, `map_blocks` and `apply_ufunc` now each produce full-size templates, and `api/function_call.py` makes the operator from those. For `apply_ufunc`, xarray itself makes them, from a function that returns zeros.
`reduce` and `apply_ufunc` keep their adapters of NumPy arrays. Through xarray objects, each child would import xarray and pandas for nothing, and the documented `memory="300MiB"` would have less room.
An argument with other labels along `along` has a private name for that dimension in the plan, which retires the padding of `exclude_dims`.

For `apply`, units that only pass through `mean`, `rolling` or a copy are kept, unlike in 3881. xsdba sets its result's units from its argument's, and would have lost them. Arithmetic, `var`, `count` and `apply_ufunc` still drop them.
