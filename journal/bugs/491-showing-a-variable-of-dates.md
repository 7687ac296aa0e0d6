# 491: `repr` of a Dataset with a variable of dates failed

Subsystem: The Python client and the command line

**How it showed.** With a variable of dates in `noleap`, or in int32, `repr(ds)` and `ds.sizes` raised a bare `ValueError` (d19).

**Cause.** The shape of a lazy object comes from opening a result that has no chunks. xarray decodes some dates as it opens them, and a fill value is none.

**Fix.** In a result that is only planned, variables of dates read as their epoch.

**Test.** `test_a_dataset_with_a_variable_of_dates_can_be_shown`.
