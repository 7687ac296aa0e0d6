# 2367: Two distant days made a run

Subsystem: Selections, labels and coordinates

**Found by** independent testing of suspicions, g23.

**How it showed.** 10 January and 20 October gave a longest run of 2.

**Cause.** The median distance of picked labels was taken for a stride, even if it occurred once.

**Fix.** Picks keep their source's step unless at least two of their distances, and at least half, are equal. So a stride of only two elements is no run.

**Test.** `test_a_run_ends_at_a_gap_in_a_selection` in `tests/api/test_runs.py`.
