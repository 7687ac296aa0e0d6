# 1622: Which weights `regrid` computes

Subsystem: Reductions, expressions and climate indices

**The problem.** Results should equal those of CDO and xESMF to rounding, but those two differ. CDO bounds the cells of a rectilinear grid by parallels, and interpolates in latitude and longitude.
ESMF joins corners by great circles, and interpolates in three dimensions.

**The choice** is CDO's geometry. It is what CF's bounds mean, it needs no polygons, and it separates by axis ([1620](1620-sparse-weights-at-the-reader.md)). The tests hold it to CDO within a relative 1e-11.
Against xESMF, from 1 to 2.5 degrees, on temperatures with 1 K of noise, with `skipna` and `na_thres=0.55`:

| Greatest difference | Our weights | Our weights, 40% missing | xESMF's weights | xESMF's weights, 40% missing |
|---|---|---|---|---|
| conservative | 6.0e-3 K | 1.0e-2 K, and 3 of 10,368 cells cross the threshold | 0 | 5.7e-14 K |
| bilinear | 4.1e-3 K | 4.4e-3 K | 0 | 5.7e-14 K |
| nearest | 0 | 0 | 0 | 0 |

- **Nearest does not separate,** as I first assumed. The nearest longitude does, but the nearest latitude depends on how far that meridian is. It is one matrix with an entry for each cell.
- **Beyond a global grid's last row,** CDO takes a mean of four cells by distance, and ESMF interpolates to the mean of the row. Neither separates. We hold the last row.
- **A grid's last edge is put on the pole** if it falls short by under 0.4 cells, which a Gaussian grid's does. Otherwise the cap would have no weight.
- **`interp` drops weights of 0.** SciPy multiplies them, so a label that is hit exactly is NaN beside a missing neighbour: the left one along one dimension, the right one for points, and neither in a float64 vector.
  Copying that would make `interp_like` along equal times read whole series, only to lose values.
- **The command line asks Python for the weights,** as it does to write NetCDF. They are written once, in about 500 lines of NumPy. It costs the start of Python.
  `--regions` weights by area unless told otherwise, since there is no place beside it to write a cosine.
