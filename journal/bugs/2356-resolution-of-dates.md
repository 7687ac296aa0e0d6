# 2356: Dates lost their resolution

Subsystem: Selections, labels and coordinates

**Found by** independent testing of the Python client, d02.

**How it showed.** `integrate` was 1,000 times too large on the dates of `pd.date_range`, and 1e9 times on those in seconds.

**Cause.** Labels are sent as CF numbers, and came back in nanoseconds. xarray counts time in the unit of the labels' type.

**Fix.** The node that brings a coordinate into the graph notes its type, and templates and computed results get that type back. An attribute in the engine would have followed renames by itself, but would have changed stored results and their recipes. A stored result reads as xarray decodes it, as xarray's own does.

**Test.** `test_time_counts_in_the_unit_of_the_dates_that_were_given` in `tests/api/test_label_types.py`.
