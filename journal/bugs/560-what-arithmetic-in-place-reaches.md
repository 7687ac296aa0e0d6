# 560: Arithmetic in place changed other objects than in xarray

Subsystem: The Python client and the command line

**How it showed.** After [journal 270](270-arithmetic-in-place.md), `part = ds[["t"]]; part -= 273` changed `ds`, which xarray never does. `ds.assign(...)["t"] -= 273` changed `ds` only if `ds["t"]` had been looked at before. `t.rename("c")` did not share with `t`.

**The cause.** Sharing went by the graph's node, which copies have in common too, and a Dataset's operators were taken to work as an array's.

**The fix.** Each object notes who shares each of its variables, where xarray passes the same `Variable` on. A copy shares nothing, and a Dataset's operators give it new variables.

**The cost.** None.

**The test.** `test_arithmetic_in_place_reaches_what_it_does_with_dask`.
