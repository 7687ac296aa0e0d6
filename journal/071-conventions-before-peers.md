# 071: Masks follow the CF conventions where xarray does not

Subsystem: Zarr, codecs and CF conventions

Status: partly superseded by [1120](1120-valid-range-masks-good-data.md)

## The problem

Version 0.2.0 gave 3.3e19 as the mean of 1, a missing value and 3, with exit status 0. The array was float32, and its
`missing_value` was `1e20`, as in CMIP files. Version 0.1.0 had given 2. In [042](042-codecs-masks-and-wide-integers.md) a
differential test showed that xarray 2026.9 did not mask that value, and we "fixed" ourselves to agree. xarray 2026.12 has since fixed its fault.

No test noticed, for two reasons. The tests ran on Python 3.11, for which 2026.9 is the last xarray. And the rule "do as xarray
does" made its faults right by definition. With the old binary, 488 differential tests against xarray 2026.12 and zarr 3.5 gave
exactly one failure, this one. So a newer peer alone would have found none of the other rows below: xarray still has them.

## The rule

Where readers disagree about whether a value is data, or about what time it has, follow the CF conventions or refuse.
Follow xarray only where the conventions are silent and no reading is wrong.

| Quirk | Who does what | Decision |
|---|---|---|
| `1e20` does not mask the nearest float32 | xarray 2026.9; CF gives the attribute the variable's type | **Changed.** The mask is rounded to the stored type, also if it is written as an integer, or as `3.4028235e38`. |
| A mask that rounds to infinity, or to zero | xarray 2026.12 masks nothing, and every zero | The first masks nothing. The second is **refused**. |
| A `missing_value` in text masks nothing, and spoils the numbers beside it | xarray | **Changed.** `"-99"` masks. A word without digits names no number. Other text is refused. |
| `valid_range`, `valid_min` and `valid_max` are ignored | xarray; CF and netCDF4 mask | **Changed.** They mask, in stored numbers. Floats on packed integers are refused, since archives use those for unpacked values. Not for coordinates, where CF allows nothing missing. |
| Under `_Unsigned`, `missing_value: -2` does not mask 254 | xarray; netCDF4 masks | **Changed.** Either sign masks. |
| Only `"true"` is `_Unsigned` | xarray; netCDF4 takes `"True"` | **Changed.** Any case, or a boolean. |
| In Zarr v2 the fill value hides a `_FillValue` attribute | xarray | **Changed.** Both mask. |
| 64-bit integers are compared with masks in float64, which masks up to 2,048 neighbours | xarray | **Changed.** Compared exactly. |
| Masked 64-bit integers are rounded to float64 | xarray | **Changed.** Sums are exact, and `min` and `max` fail rather than round. |
| A list as `scale_factor` | We took its first number | **Refused.** |
| NaN among dates reads as the epoch | cftime, whenever xarray calls it | **Refused**, see below. |
| A `sum` or a `std` of dates keeps their units, and so reads as a date. An empty sum is the epoch | Our own | **Refused**, and `var` too. |
| `month_lengths` is ignored | xarray; in CF it defines the calendar | **Refused.** |
| A time stored as a float is truncated to nanoseconds, or rounded to microseconds | pandas; cftime. CF does not say | **Refused** where both can read the times, and put one on different days. Otherwise we round as the library that xarray would call, so a selection that ends within a day takes the labels that xarray shows. |
| The fill value of Zarr v2 masks, and that of v3 does not | xarray's convention for Zarr | Kept. The writers of these stores mean it. |
| 2^63 as a float masks the greatest int64 | xarray | Kept. The writer's number was rounded on its way into JSON. |
| The least int64 is NaT | NumPy | Kept. It is no date in any unit that is in use. |
| A `_FillValue` implies a valid range, and NetCDF has default fill values | The NetCDF user guide | Not followed. Both belong to that file format, and no reader of Zarr applies them. |
| Packed float32 is scaled in float32 or float64, by its other attributes | xarray; CF goes by the type of `scale_factor`, which JSON loses | Kept. Both are within the stored precision. |
| Epochs that pandas and cftime read differently; fractional `_FillValue` on integers; masked booleans | | Already refused (041, 042). |
| `months` in `360_day` are 30 days | cftime; CF advises against the unit | Kept. Other calendars refuse it. |
| No year 0 in the standard and Julian calendars | cftime and CF | Kept. |
| The nearest label's tie goes to the greater; unsorted labels need both ends; `0.1` finds a float32 | pandas | Kept. They define the request, and not the data. |

A rechunk writes each mask as the exact number that it stands for, so that the older xarray reads the copy rightly too.
It keeps a valid range as an attribute, and the stored bits.

## A valid range in the kernels

The kernels mask by comparing sort keys for equality, inside their innermost loops. We weighed three ways, and built the last.

| Option | Against it |
|---|---|
| Refuse every array with a valid range | Many reanalyses have one, and their users cannot edit the archive. |
| Two more comparisons in each inner loop | Every job would pay, or each kernel would be compiled twice. |
| **A pass of its own (`Exclusion`), only for such arrays** | They lose the presummed mean, and are filtered more slowly. |

The quantile filter must keep whatever is missing. For an excluded element it is simply given no bounds.
The same pass compares 64-bit integers exactly.

## Empty dates

xarray decodes NaN to NaT with pandas, but to the epoch with cftime, and turns to cftime if any value of the piece that it loads is
beyond `datetime64[ns]`. Repairing only `gridshift.open` would leave `xarray.open_zarr` wrong. A fill value other than NaN would make every ordinary
result with an empty cell unreadable. So such a request is refused when it is planned, if the units or the calendar need cftime.
Otherwise only the values can tell, so the owner of a tile checks its results, and fails the job.

## Old results

`RESULT_FORMAT` is 5, so no older DEST is resumed and no older cache entry is reused. A reduced result does not keep its source's masks,
so nothing says which old results are wrong. `verify` and `gridshift.open` therefore warn of all of them. They are still called complete.

## The tests

`make test` runs `tests/api`, `tests/formats` and `tests/results` against the newest xarray and zarr, and the rest on the oldest Python,
with three files on both. Where we depart from xarray, the reference is a second store that has NaN in the masked places.
