# 3860: Keywords that were false were ignored

Subsystem: The Python client and the command line

**Problem.** `to_zarr(compute=False)` ran the whole job. Every keyword that Python did not know became a flag of the engine, whose parser refused it. But a flag that is false or None is left out, so the parser never saw those. The same route let `sink=True` and `overwrite=True` through, and put `plan(storage_options=...)`, secrets included, on a command line.

| Option | |
|---|---|
| Send false flags too, as `--no-NAME` | Not built. It keeps the engine's flags as an undocumented Python interface. |
| Refuse all but Gridshift's own options | Breaks code for xarray that spells out `compute=True` or `safe_chunks=False`. |
| **Gridshift's options, and xarray's with their defaults** | Chosen. One function, through which every request passes. |

**The audit.** A script listed every parameter that its function never reads, and every `**` parameter was read by hand. A test now gives 43 calls an unknown keyword with each of five false values. Found besides:

| Keyword | Now |
|---|---|
| `chunk(typo="auto")`, `clip(out=)`, `constant_values` with another mode of `pad`, `create_index_for_new_dim=False`, `method=None`, `group` of an xarray object, other keys of `dask_gufunc_kwargs`, anything in `combine_nested` or `combine_by_coords` where they only merge | Refused |
| `combine_attrs` where those merge; `open(group=None)`, which gave an empty Dataset | Honoured |
| `copy`, `assume_sorted`, and the `chunks`, `engine` and `parallel` of `open_mfdataset`; a false node option of `dask.up` | Kept, since they cannot change a result |

**A wrong guess.** `pad(reflect_type="odd")` looked as if it passed for a dimension, which xarray's own `pad` ignores. It was refused already.

**Storage options** were all turned into text, so `token=None` sent the token "None". None is now dropped, as fsspec does. Empty text is not: an empty endpoint would then silently mean Amazon's.
