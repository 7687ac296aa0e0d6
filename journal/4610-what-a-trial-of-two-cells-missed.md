# 4610: What a trial of two cells missed

Subsystem: Users' functions

Follows [4400](4400-a-trial-gives-the-template.md).

## How it was tested

About 120 calls of `apply` beside the plain call: 25 indicators of xclim on two calendars, five methods of xsdba, xskillscore, MetPy, cf_xarray and SciPy, on grids with masked cells, a rotated pole, packed integers and stations.
On two nodes, maps beside series were written, resumed, and updated after a change or an append to either. The libraries' values agreed, apart from the rounding of float32.

## Numbers that depended on the blocks

Each of these mixes cells, was accepted with `along="time"`, and gave plausible numbers.

| Function | Why the trial missed it | Now |
|---|---|---|
| `x.rolling(lon=3).mean()`, `shift(lon=2)`, `interpolate_na("lon")` | Two cells give NaN, or no change, in any block. | The trial notes these methods' dimensions, and refuses. |
| `x.fillna(x.mean())`, `x.dropna("time").mean("time")`, SciPy's cubic splines | No stand-in value was missing. | One more call has a masked cell. If that shows mixing, a block with a NaN fails the job. |
| A zonal mean beside `cumsum("lat")` | A dimension that became whole turned the check off for all. | If the trial shows mixing, it is repeated with that dimension whole. |

| Option | Verdict |
|---|---|
| A wider trial | No width covers every window, and xclim's kernels are interpreted there. Not built. |
| Repeat a real block with other neighbours | It is the only general check, but doubles the time of one tile, and finds a gap only if that tile has one. Not built. |
| Refuse what mixes through gaps | `rolling(time=3).max().dropna("time")` is right on complete data. Failing on the first NaN keeps it. |

The masked call is compared within a tenth, and not 1e-4. With a NaN anywhere in a block SciPy takes another algorithm for all cells: a skewness of float32 differed by 3e-3 between a block and the whole.

What remains is mixing that no stand-in value provokes, such as `(x - x.mean() > 40).sum("time")`. There `along` is the user's word.

## Units

- xarray imports its classes for `rolling`, `coarsen`, `resample` and `weighted` with their first use, which was after the trial had wrapped what was loaded. A weighted sum kept `K`.
- So did `copy(data=)`, `x.values = ...`, `ones_like`, `polyfit`, and `apply_ufunc` after `from xarray import apply_ufunc`.
- flox computes a group's mean with `xarray.apply_ufunc`, so with flox installed `resample(...).mean()` lost its units. Inside a method that keeps units, nothing is marked now.

A change in place to the NumPy array itself is still not seen.

## Refusals

| Case | Now |
|---|---|
| `850 * units.hPa` inside a function, as MetPy is used: Pint's registry cannot be pickled | The registry is imported from its packages. |
| A lazy array in a global: the error advised sending the environment | It says to pass the array as an argument. |
| Results of `timedelta64` | They are stored as microseconds. |
| A plan whose function has no dimension panicked | It is refused. |

Two are the libraries' own, and fail clearly. A trained object of xsdba loses its data when pickled, and xclim's Huglin index raises if all latitudes of a block are low.
xsdba orders its result's dimensions differently in each process, also without Gridshift.
