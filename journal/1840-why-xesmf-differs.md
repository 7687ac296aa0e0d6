# 1840: Why xESMF's conservative values differ from ours

Subsystem: Reductions, expressions and climate indices

Kind: measurement

## The problem

From 0.25 to 1.5 degrees our values equal CDO's. xESMF's differed by 0.01 K in most rows, and by 6.3 K somewhere. [Journal 1622](1622-regridding-weights.md) blamed great circles for the first, without a test.

## The experiment

Eight hours of the benchmark's input, whose latitudes run from 90 to -90 as ERA5's do, with xESMF 0.9.2. These are the greatest differences from `cdo remap`.

| xESMF | The two polar rows | All other rows |
|---|---|---|
| With the edges that it guesses | 6.2 K | 0.012 K |
| The same, with `skipna=True`, which renormalises | 0.19 K | 0.012 K |
| With `lat_b` clipped at the poles | 0.002 K | 0.012 K |
| That, and each target cell as the mean of 2 strips of longitude | 0.0005 K | 0.003 K |
| That, with 6 strips, which are as wide as the source's cells | 0.000015 K | 0.000015 K |

- **The 6 K are xESMF's.** It puts the first edge at 90.125 degrees, and warns that a latitude is out of range. Those cells reach across the pole and overlap: a field of ones becomes 1.02 in the polar rows.
- **The 0.01 K are geometry.** A great circle between two corners bulges towards the pole, by the square of their distance. Half the width gives a quarter of the difference, and equal widths leave float32's rounding.

Our weights stay. The benchmark now gives xESMF its edges, and checks its values too.

## Other grids

Thirteen grids were regridded to and from each other beside CDO: with rows on the poles, Gaussian, masked, across either meridian, in float32, with wrapped bounds and with descending longitudes.
For the last two CDO leaves cells empty or fails. Ours equal those of the same grid in the usual form. Two faults were ours:

- **A grid with a hole** had its edge cells stretched over it. After selecting both polar caps, the tropics got polar values. Without bounds, a step of 1.9 times those on both its sides is now refused.
  `"bilinear"` still interpolates across a hole, as `interp` does.
- A single column with the bounds 0 and 360, and the label 0, had no width, and gave NaN.
