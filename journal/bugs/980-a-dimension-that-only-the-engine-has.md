# 980: A dimension that `sel` had dropped was still reduced or passed to a function

Subsystem: Selections, labels and coordinates

**How it showed.** `x.isel(time=9).map_blocks(f, [y])` gave `f` only the first step of an xarray object `y`, so `x - y.mean("time")` was wrong. So it was with `apply_ufunc` of
the years of a `groupby` and an argument in memory along `time`. A quantile after `sel(quantile=0.9)` was labelled 0.9, whatever its level. In a Dataset, a variable that had lost `lat`
by a selection was still summed along it, which turned NaN into 0.

**Cause.** The engine keeps a selected dimension, with one element, and calls the years of a `groupby` `time`. Those names met xarray's names for other things.

**Fix.** The adapters of a user's function keep the two kinds of names apart. A reduction first drops a selected dimension whose name it is about to use, as points already did.
So `(x - usual.sel(month=7)).groupby("time.month").mean()`, which was refused, works too. A sum or a quantile leaves a Dataset's variable as it is if that has lost all the reduced dimensions.

**Cost.** None.

**Tests.** In `test_dimensions.py`: `test_an_argument_in_memory_has_all_of_a_dimension_that_the_lazy_ones_have_lost` and the two after it.
