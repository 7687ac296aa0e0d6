# 167: Everyday xarray methods that were missing: `shift`, `roll`, `isin`, `dot` and others

Subsystem: The Python client and the command line

About 130 lines of ordinary xarray were run on both libraries, against a running cluster. Each operation that was asked for gave xarray's answer. What failed lay around them.

## Missing methods

`shift`, `roll`, `any`, `isin`, `round`, `differentiate`, `dot`, `polyval`, `squeeze`, `drop_sel` and weighted `std` were refused. Each is now a few lines of Python on the others, and the engine has nothing for them.
`shift` is a take and new labels, so it refuses a dimension that has further coordinates. `transpose` stays refused: it could not change the stored order, which is why people call it.

The years of `groupby("time.year")` are stored as dates, so that requests share them. They could not meet an xarray operand along `year`, and `assign_coords` gave them the wrong dimension.
Wherever their labels matter they are now first taken as points along a real `year`.

## The type of extremes

| Option | Against it |
|---|---|
| Store `min` and `max` of float32 as float32 by default | Cached and precomputed results have elements of eight bytes, and every recorded result would change |
| Let `compute` ask for a compact result | The cache could not serve it |
| **Narrow them in `compute`** | A stored result still needs `compact` |

## Long series

Two plans were poor, on 45 hourly years of 721 x 1440. These are the planner's counts.

| Request | Before | After |
|---|---|---|
| One cell's series | 394,488 sub-shuffles and files | 4 |
| Tiles of a reduction by year that reads whole series from an earlier stage | 198,450 | 4,410 |

A cell's series of 30 years now takes 1.5 s on 8 cores, which is the time to decode the archive. **Not solved:** `rolling` and `cumsum` of decades of global hours still get tiles of 3 x 3 cells,
and need 18 GB on a node. A window needs only a halo, and not the whole series, but the planner does not know that.

## The survey's workloads

Of 38 workloads from Coiled's benchmarks, WeatherBench2, CDO, xclim and the ETCCDI, 37 can be written, where 6 could at 60cf308. Tracking events, spectra over space and EOFs cannot.
Three need a user's function: weighted quantiles, the adjustment of a quantile mapping, and fits such as SPI. Two are a take, a product and a sum by key, and so limited to
about a million weights: regridding, and a climatology with a weighted window. A raster of regions is limited in the same way, so the counties of a 250 m grid do not fit.
