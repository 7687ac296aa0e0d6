# 1102: `apply_ufunc` gets whole arrays unless the user allows cutting

Subsystem: Users' functions

Status: partly superseded by [1201](1201-edits-of-common-packages.md)

## The problem

`apply_ufunc` defaulted to `dask="parallelized"`. A function that standardizes along `axis=0`, without core dimensions, was right on a small test and
wrong above a million elements, where blocks are cut. In xarray the same call gets whole arrays, or is refused for Dask arrays.

## Options

| Option | Verdict |
|---|---|
| Refuse an `axis` keyword | It misses `values.mean(0)`. |
| Keep arrays whole only if there are no core dimensions | `values - values.mean()` is as wrong with one. |
| Probe whether cells are independent | A probe can miss, and xarray already has a word for it. |
| **xarray's rule** | Chosen. |

Dimensions are cut only with `dask="parallelized"`, with `vectorize=True`, or for an elementwise NumPy ufunc. Otherwise the function gets one block, up
to 2^24 elements, which is about 800 MB at the default of 48 bytes for each. A larger call is refused, and needs one more argument, as it does on Dask.

## The siblings

`map_blocks` already gets exactly xarray's chunks. `groupby(...).map` and `rolling(...).reduce` do not exist here, and are refused.
`reduce` must be cut, or it could not serve large arrays, and its contract in xarray is a reduction along `axis`. No argument says more, so there its
trial is also a probe: the result of the middle one of three cells must not steadily change with its neighbours' values. The shape stays the same in all
calls, because NumPy's sums round otherwise for another shape.
