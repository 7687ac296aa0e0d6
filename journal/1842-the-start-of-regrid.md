# 1842: The start of `--regrid`

Subsystem: The Python client and the command line

Kind: measurement

Status: partly superseded by [2021](2021-regridding-starts-without-xarray.md)

## The problem

In [journal 1620](1620-sparse-weights-at-the-reader.md), `--regrid` took 7.5 s where a saved plan took 0.7. That environment set `PYTHONDONTWRITEBYTECODE`, so each run compiled pandas and xarray.
With bytecode, as an installed Python has it, the child that works out the weights still took 1.6 s.

| Part | Seconds | Now |
|---|---|---|
| Importing NumPy, pandas, xarray, Zarr and Gridshift | 0.9 | The same |
| Loading xarray's plugins, to guess the backend of our own store | 0.15 or more | The backend is named. |
| Collecting garbage and exiting | up to 0.5 | Imported objects are frozen. |

The two changes were timed only together: 168 hours took 1.9 to 2.0 s before, and 1.2 to 1.8 s afterwards.
Weights in Rust would save the last second on the command line, and nothing in Python. They would need a second copy of how grids are found and plans are composed, and were not built.

## Measurements

Whole commands from deflated NetCDF, from 0.25 to 1.5 degrees. Three alternating runs on four reserved cores of a busy machine, without link-time optimisation. The peers are given their weights.

| Seconds | 168 hours | 744 hours |
|---|---|---|
| CDO, one thread | 3.6, 2.6, 3.3 | 17.9, 17.7, 18.5 |
| xESMF on Dask's threads | 6.5, 5.4, 6.0 | not run |
| `--regrid 1.5` | 1.3, 1.4, 1.5 | 3.2, 3.1, 3.0 |
| A new Python, with `to_zarr` | 2.5, 2.2, 2.4 | 4.2, 4.2, 4.5 |
| A saved plan | 0.5, 0.4, 0.4 | 1.9, 1.9, 2.1 |

Four times CDO's speed is met for a month, and missed for a week.
