# 1082: A valid range erases no value of a NetCDF result

Subsystem: NetCDF results

Status: partly superseded by [1202](1202-valid-range-in-floats-and-in-copies.md)

**Problem.** The writer stored every value outside a valid range as `_FillValue`, so that xarray, netCDF4 and CDO would agree (300). A file in degrees Celsius that still had its range in kelvin
was copied as all missing.

| | |
|---|---|
| Keep the values and the range | netCDF4 and CDO hide good data, and xarray does not. |
| Fail, as a reduction does | A rechunk computes nothing from the values, and works to Zarr. |
| Keep the values, and rename a range that excludes any | Chosen. All three readers agree, the range is kept as `source_valid_range`, and a warning says so. |

With `valid_range="apply"` the user has said that the range is right, so the values and the range both stay.

**Cost.** A variable with a range is read once more, on one core. If the range was right and the warning is missed, a later job on the copy takes the excluded values for data, and does not ask.

Supersedes the part of 300 about valid ranges.
