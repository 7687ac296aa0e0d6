# 2306: A killed append undid what xarray wrote later, and blocked the store

Subsystem: Updates and edits

**Found by** independent testing of stored results, c27.

**How it showed.** A killed append was made again with xarray, with one day masked. The next edit brought the masked values back, and then failed for good.

**The cause.** A committed edit could only be finished, and its chunks were moved before its documents were looked at.

**The fix.** Whoever finds a committed edit first looks at every key that it changes. If one holds neither the old file nor the new, the edit is given up with its claim, and the store is the other program's. New documents are compared by their bytes: by their meaning, xarray's append passed for our own.

**The test.** `test_a_killed_append_that_xarray_has_redone_is_given_up` in `tests/faults/test_interrupted_edits.py`.
