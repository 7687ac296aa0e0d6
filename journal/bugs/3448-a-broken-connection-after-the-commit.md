# 3448: One broken connection after the commit raised obstore's own error

Subsystem: Updates and edits

**Found by** independent testing under faults, p04.

**How it showed.** `to_zarr` into a bucket raised `GenericError`, though its job had committed.

**Cause.** Python opens the result through obstore, which does not ask again for a 404 whose body is cut short, and gives up on errors within seconds.

**Fix.** The opening is repeated for 15 s. Then it raises `StoreFailed`, and says that the result is whole. Repeating each of Python's reads was weighed, and would have added that wait at every layer of an edit on a store that is gone.

**Tests.** `tests/api/test_opening_after_a_job.py`.
