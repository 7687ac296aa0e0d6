# 449: `up --on dask` imported files from the current folder

Subsystem: Security, permissions and credentials

**How it showed** (f10). A `numpy.py` in the current folder ran with the operator's rights.

**Cause.** `python -m` puts that folder first on its path. Every other child already had `-P`.

**Fix.** This one has it too.

**Cost.** None.

**Test.** `test_up_runs_no_file_of_the_current_folder`.
