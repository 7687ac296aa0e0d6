# 3003: An edit hung for minutes on a store that was gone

Subsystem: Updates and edits

**Found by** independent testing of stored results under faults, v09.

**How it showed.** The call failed after 180 to over 400 s, sometimes with obstore's own error or `FileNotFoundError`.

**Cause.** Each layer asked the store again after the one below had given up: the installation, the lock, the reopening, and the removal of the temporary result. obstore retried each read for three minutes.

**Fix.** The engine's step ends after 40 s of silence, over all its requests, and the wait for the lock after a minute of failures. Python's reads are retried for 45 s. After a failure, Python makes one probe of at most 25 s, and asks no more of a bucket that does not answer. The temporary result is then left to the next call there. All failures of the store raise `StoreFailed`. One that comes after the change says that the call must not be repeated.

**Cost.** `gridshift.open` now outlasts a silence of one minute, and not of three.

**Tests.** `test_an_edit_fails_within_three_minutes_on_a_store_that_is_gone`, and two tests of stores that vanish in `test_simultaneous_edits.py`.
