# 3445: The command line refused a source for good after a killed append

Subsystem: Updates and edits

**Found by** independent testing of edits, i10.

**How it showed.** `run` and `plan` refused the archive until somebody opened it in Python.

**Cause.** Only Python ends an interrupted edit, since that needs Zarr's documents ([3013](3013-readers-beside-an-append.md)).

**Fix.** After that refusal, `run`, `plan` and `describe` have the Python package end the edit, and start again. A user who may not write there is still refused. Reading the store as it was before the append was weighed: a kill among the documents leaves no such state.

**Test.** `test_the_command_line_finishes_a_killed_append_to_its_source`.
