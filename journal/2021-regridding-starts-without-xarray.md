# 2021: `--regrid` starts without xarray

Subsystem: The Python client and the command line

## The problem

Conservative regridding of a week took 1.4 s where a saved plan took 0.4, so it was only 2.5 times as fast as CDO ([journal 1842](1842-the-start-of-regrid.md)). The second went into importing pandas, xarray and zarr, in the child that works out the weights.

| Option | For | Against |
|---|---|---|
| Weights in Rust | No Python at all | A second copy of how grids are found and plans are composed |
| Keep the composed plan in a cache | Little code | The first run gains nothing, and a stale plan is a new risk. |
| Load the package's names lazily | Any child gains | It changes the order of imports for every user. |
| **Grids and weights that need only NumPy** | One copy of the geometry | The child reads the planner's coordinates itself. |

Only the last was built. `Grid` now takes xarray's variables or `PlainVariable`s, and the child is started without the package's `__init__`. It leaves to xarray the coordinates that are packed, masked or text, and files of masks or weights.
A test looks at the child's imports, since one import at the top of a module would bring the second back.

## Measurements

Whole commands for 168 hours of deflated NetCDF, from 0.25 to 1.5 degrees. Six alternating runs on four reserved cores of a very busy machine, without link-time optimisation. They were not repeated on a quiet machine.

| | Median, s | Range |
|---|---|---|
| CDO, given its weights | 3.53 | 3.15 to 3.61 |
| `cdo remapcon`, which makes them as we do | 6.43 | 5.80 to 8.10 |
| `--regrid 1.5` | 0.65 | 0.61 to 0.80 |
| `--regrid grid.nc` | 0.58 | 0.55 to 1.44 |
| A saved plan | 0.36 | 0.33 to 0.77 |
| `--regrid-weights`, with CDO's file | 2.72 | 2.28 to 4.64 |

So a week is 5.4 times as fast as CDO with its weights, and 4.5 in the worst round of `--regrid 1.5`. The 0.25 s that remain are Python, NumPy and one or two questions to the planner.

**Left.** CDO's own weights are a file of 61 MB. Importing xarray and its plugins, reading that file and compressing its 1.4 million entries cost a fixed 2.3 s. A new Python that calls `regrid` still imports xarray, as one that calls xESMF does.
