# 2653: One new label made `reindex` drop the bounds of all cells

Subsystem: The Python client and the command line

**Found by** a reading of the change of [2508](2508-reindex-kept-bounds-of-another-grid.md), which had removed a case from a test. It was never released.

**How it showed.** A later `regrid` guessed edges that had been known.

**Cause.** One new label in any cell counted as another grid.

**Fix.** Only the cells that get a new label lose their bounds.

**Test.** The case is back in `test_no_step_loses_the_bounds`.
