# 669: A missing cftime date read as the epoch

Subsystem: NetCDF results

**How it showed.** xarray could not open a NetCDF file with the `idxmax` of an empty cell, in a model's calendar (seeds 30008 and 30345). That was with times in integers.
With times in floats, as in CMIP, it was worse: xarray opened the file, and gave that cell the date 1850-01-01.

**The cause.** cftime has no missing date ([journal 061](../061-the-reduction-registry.md)). The Zarr result hides its fill value from xarray, but the file named it as `_FillValue`, for CDO. xarray made NaN of it, and cftime the epoch.

| What was tried | Outcome |
|---|---|
| NaN, the infinities, 1e20 and the least integers, with and without a mask | xarray gives the epoch, or raises an error. It cannot write such a file itself. |
| The default fill value, without its attribute | xarray raises an error, and CDO reads 9.97e36 as data. |
| **Units such as `days SINCE 1850-01-01`** | Chosen. xarray decodes only `since`, so it gives numbers and NaN. netCDF4 and CDO see the gap, and `cftime.num2date` takes the units as they are. |

**The fix.** A variable gets those units only if it needs cftime and one of its dates in that file is missing.

**The cost.** Such a variable is numbers in xarray, and dates in a file that has no gap. The copy reads a variable of cftime's dates once more.

**The test.** `test_xarray_opens_a_netcdf_file_with_a_missing_date_of_a_model`. The random programs now decode such numbers and compare them.
