# 300: Fill values and masks that CDO and xarray read differently

Subsystem: NetCDF results

Status: partly superseded by [1082](../1082-valid-range-in-a-netcdf-result.md)

**How it showed.** CDO's mean of 1, a missing value and 3 was -331.67 (e01). A `_FillValue` of 1e20 on shorts masked every 0, and one of NaN made a
Zarr result that xarray could not open (e06). A valid range in kelvins masked all packed values (e05). A join turned 200 into -56 (e09). An empty
`idxmax` was -9.2e18 in CDO (e27).

**Cause.** The writer copied the stored numbers with all their attributes, and cast those. But CDO honours one mask, not NaN beside it, no mask of
64-bit integers and hardly `_Unsigned`. xarray honours no range. netCDF4 and CDO mask the default fill value of integers that have none.

**Fix.** `netcdf/numbers.py` gives each variable a plain type and one `_FillValue`, and stores all that is missing as that. The stored type travels
through a join in an attribute. The engine drops a `_FillValue` that no integer can have, and moves a list to `missing_value`. The property test also
showed that CDO masks 0 and all below it if there is only a `valid_max`, so that gets a `valid_min`.

**Cost.** Values outside a valid range are not kept in the file. Integers without a mask, and 64-bit ones with one, are read once or twice more to
choose their type. The rules of `cf/mask.rs` are stated a second time, and the property test holds both to the same answers.

**Test.** `test_any_type_packing_masks_and_units_of_time`, and the others in `tests/formats/test_netcdf_readers.py`.
