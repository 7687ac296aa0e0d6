# 2357: A part of a run to 2300 changed its type of dates

Subsystem: Selections, labels and coordinates

**Found by** independent testing of the Python client, d14.

**How it showed.** Integrals over 2015 to 2100 were 1e9 times too large, and `part - whole` was refused.

**Cause.** Only the selected labels were decoded, and those fit nanoseconds.

**Fix.** The engine lists the sources' indexes that do not fit, and any part of them gets dates of cftime. Programs that joined such a part with NumPy's dates go on working, since alignment, `concat`, `sel`, `reindex` and `interp` convert those. Correcting only the unit in `integrate` was written first, and dropped: it would have been wrong again after `concat`.

**Test.** `test_a_part_of_a_run_to_2300_keeps_its_dates_of_cftime` in `tests/api/test_label_types.py`.
