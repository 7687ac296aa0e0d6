# 2329: A store could not be a source while an aborted edit was being removed

Subsystem: Updates and edits

**Found by** rounds of four simultaneous corrections in place, to test [2304](2304-an-edit-that-reads-its-store-is-computed-again.md).

**How it showed.** In 5 of 30 rounds a call was refused: "some chunks are old, and some are new". No chunk had changed.

**The cause.** An abort record makes a revision its own successor, and any successor counted as one that is being installed.

**The fix.** Only another revision under a live claim counts.

**The test.** `test_a_store_can_be_read_while_an_edit_that_never_committed_is_removed` in `tests/faults/test_interrupted_edits.py`.
