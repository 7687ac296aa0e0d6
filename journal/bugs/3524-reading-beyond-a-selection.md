# 3524: A selection after `cumsum` or a fill read the whole dimension

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

**Found by** the list of known bugs, P21.

**How it showed.** The second of ten years of `cumsum`, or of `ffill` without a limit, read all ten.

**Cause.** The planner knew only functions with a finite window, and those that need everything.

**Fix.** `cumsum` and `ffill` read up to the selection's end, and `bfill` from its start. What lies on the other side is part of the answer. A grouped `cumsum` and `interpolate_na` without `max_gap` still read all, as the manual says.

The rest of that row is no bug:

- A selection after `resample`, `coarsen`, `groupby` or a reduction over other dimensions reads only its own chunks (`tests/api/test_push_down.py`).
- A first plan of NetCDF files must read every header. Only a file's own dates say whether it lies in the selection, and its name need not. Later plans use the index.
- A job that precomputes reads no further chunk. It sends every cell of those that it reads, which is what the operator has declared.

**Test.** `test_a_slice_after_a_running_sum_or_a_fill_reads_only_one_side`, and the test of values after it.
