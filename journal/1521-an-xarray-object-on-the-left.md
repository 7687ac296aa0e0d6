# 1521: A notebook's habits, and an xarray object on the left of an operator

Subsystem: The Python client and the command line

## The problem

`weights * t2m`, `.values`, `float(x)`, `x[0]` and `to_dataframe()` were refused. They are among the first things that people type.
They had been refused because each would have started a job of 300 ms or more. Since [journal 1520](1520-small-questions-from-memory.md) a small one takes about 15 ms.

## The operator

`DataArray._binary_op` gives way only to xarray's own `Dataset`, `DataTree` and `GroupBy`. With any other operand it multiplies its bare NumPy array,
so our `__array_ufunc__` got values without dimensions or labels.

| Option | Against it |
|---|---|
| Make lazy arrays a subclass of xarray's `GroupBy` | `xarray.apply_ufunc` would then iterate over them as groups. |
| Find the DataArray by walking up the stack from `__array_ufunc__` | xarray goes on to wrap the result with its own dimensions, and fails. |
| Give lazy arrays an `__array__` that computes | The operands would meet by position. On a square grid that is a wrong number. |
| **Wrap the 16 public operators of `DataArray` and `Dataset`** | It changes another library's classes. Chosen, since a wrapper does nothing unless its right operand is lazy. |

What I did not foresee: the check for users' edits of common packages ([journal 1201](1201-edits-of-common-packages.md)) took the wrappers for such edits, in a checkout where Gridshift is no installed file.
It then refused every `map_blocks`. Gridshift's own files are now exempt. I had run the new tests and not those of functions.

## The other habits

- `np.asarray(lazy)` is still refused, for the reason in the third row. So are `weights.where(lazy)` and `xarray.where`.
- `.values` is read-only. `x.values[x.values < 0] = 0` would otherwise change a copy, without a word.
- `.load()` returns the computed object, and leaves the lazy one as it is.
- `.dt` computes the dates and gives xarray's accessor. Dates arise only from `idxmax` and `idxmin`, whose results are small. A lazy `.dt` would need calendars in the expression language.
- `argmax` is `idxmax` with positions as labels, cast to `int64`. That cast fails on a series of only NaN, as xarray does.
- `groupby_bins` selects the elements that lie in a bin, groups them by its number, and reindexes to all bins. No file holds an interval of pandas, so the planner knows each by its text.
  Middles as labels were rejected: `sel(lat_bins=slice(10, 50))` would then silently choose other bins than xarray's.
- `apply_ufunc` with `exclude_dims` repeats the shorter arguments up to the longest, so that one tile holds all, and the adapter cuts the repeats off. That reads a short argument several times.
  A function with an axis of its own for each argument would not, but a tile has one region.
