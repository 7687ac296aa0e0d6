# 3881: A function's result has only the units that the function states

Subsystem: Users' functions

## The problem

A result of `map_blocks` had its template's attributes. With the obvious template, xclim's yearly rain of 1,730 mm was labelled `kg m-2 s-1`. Results of `reduce` and `apply_ufunc` had their argument's units, whatever the function did. Since [edits now rely on stated units](3880-units-are-stated.md), a wrong label is also a wrong append.

## Options for `map_blocks`

| Option | Verdict |
|---|---|
| No units at all | It throws away what xclim says. |
| The attributes that the trial returns | The newest xarray keeps `units` through `block - 273.15`, so degrees would be labelled `K`. An attribute that depends on the values would be that of random numbers. |
| Those, unless they equal an argument's | xclim's `tg_mean` would lose its `K`. |
| **Those that the function itself has set** | Chosen. |

In the trial, the arguments' descriptions are instances of a subclass of `str`. xarray copies them along, so one that comes back was inherited, and a plain string was set by the function. A function that copies `block.attrs["units"]` by hand counts as inheriting, which errs towards no units.
The nodes pass plain strings, and fail a block whose units differ from the trial's. Without a trial, or after one that raised, the result has no units.

Only `units`, `units_metadata`, `long_name`, `standard_name` and `cell_methods` are taken. If the function states units, the template's names go too, since they name another quantity.

## `reduce` and `apply_ufunc`

Their functions see no attributes, so the results lose the same four as arithmetic does, also with `keep_attrs=True`, which people pass by habit. NumPy's reductions that cannot change units, such as `np.nanmax`, keep them.

The client writes the attributes into the plan. Dropping them in the engine would have left the request's identity unchanged, so that a result of 0.8.0 with a wrong label would have counted as current.
