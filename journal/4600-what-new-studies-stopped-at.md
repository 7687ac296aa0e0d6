# 4600: What new studies stopped at

Subsystem: The Python client and the command line

**The problem.** The bookkeeping (journals 4440 to 4444) was built from 29 studies. 52 others and 111 single lines were then typed as for xarray, the lines partly on Iris's sample files.
18 of the studies and 32 of the lines were refused or crashed. No value differed, but for the rounding of float32, and for a cubic `interp`, in which xarray lets one column's NaN spoil all.

## Wrong, and fixed

- **A missing file vanished in new dimensions.** The planner finds a gap by the dates of the reduced axis. After `coarsen(time=7).construct(...)`, or `set_index(time=["year", "day"]).unstack()`, no axis has dates, so a "week" or a year's sum spanned the gap without a word. Both now ask the planner for a count along the dimension first.
  A wrong guess: that `groupby.map` would hide a gap, since its join allows gaps. It does not, because each part keeps its source's. Neither does any of xarray's own methods.
- `t.fillna(DataArray(5, attrs={"units": "degC"}))` kept `K`. A scalar with units now counts as another array. `astype(bool)` and `where` of two arrays had dropped them already.

## The kinds of refusal

| Kind | Options | Choice |
|---|---|---|
| A lazy indexer | Compute it, as xarray does with Dask's. That is exact for every indexer, but `isel(level=argmax)` has a point for each column, and a selection takes 4 million. | Both. One element of each column is `where(level == k).max("level")`, which stays lazy. Any other indexer is computed, and checked again by the job as in journal 4441. Dates cannot be, since no expression takes them. |
| SciPy, NumPy or Matplotlib on a result | Journal 1521 refused `__array__`, because xarray would pair the values by position. | Only xarray and Gridshift itself are refused now, by the frames of the callers. Other libraries treat a DataArray by position too. |
| NumPy's functions that return a DataArray | First refused by the frame of `_wrapit`. The newest NumPy has that in C, and `np.argsort(x)` got through. | `__array_wrap__` refuses. |
| An array of NumPy as an operand | | By position, if all other operands have the same dimensions and xarray is not the caller. |
| `x.loc[...] = v` | `x[0][1] = v` changes `x` in xarray, and would change only a temporary here. A count of references, as pandas uses, depends on Python's version. | A `where`. It is refused on what would be a view, unless that was copied. |
| Windows that are not just reduced | One special case for each use, as so far. | They become an ordinary array, by a selection with two dimensions. `rolling.reduce` and `coarsen.reduce` follow. |
| `concat`, `where` or `Dataset` of values in memory | | xarray's own is called. |
| A ufunc that the engine lacks; `curvefit` | | Through `apply_ufunc` and `apply`. |

Still refused: complex numbers, text as values, `.data`, a lazy target of `interp`, `groupby("time.date")`, `resample` of durations, `coord_func`, `query`, `argsort`, and `map` over a stacked dimension.
