# 3450: An append made `verify` pass a repository that another program had changed

Subsystem: Updates and edits

**Found by** independent testing of the operator's commands, r13.

**How it showed.** Another program overwrote a year, and `verify` failed. After an append it passed, with the year as it was.

**Cause.** The tip was compared only with Gridshift's newest snapshot, which had that commit below it.

**Fix.** Each of another program's snapshots that an edit builds on is compared with what Gridshift had written before. A chunk that differs, and that the tip still has, is damage. It costs `verify` two snapshots for each such place.

**What is not known.** A chunk that an edit has rewritten in part since, an array that the other program has also extended, and snapshots that have expired. In the first two cases plain Zarr becomes an ordinary store. `verify` warns of the other program in all three. The last test of `test_edits_of_repositories.py` is expected to fail.

**Tests.** `test_an_append_vouches_for_no_chunk_that_another_program_has_changed` and the next.
