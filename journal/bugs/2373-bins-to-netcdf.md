# 2373: A Dataset of bins crashed `to_netcdf`

Subsystem: Selections, labels and coordinates

**Found by** independent testing of the Python client, d11.

**How it showed.** AttributeError for `hasobject`.

**Cause.** An index of intervals has a type of pandas.

**Fix.** The check compares the type with `object`.

**Test.** `test_bins_of_a_dataset_are_stored_as_text` in `tests/api/test_label_types.py`.
