# 2330: A correction in place was applied twice, or swallowed another

Subsystem: Updates and edits

**Found by** independent testing of these fixes, q01, q03 and q06.

**How it showed.** A paused `t + 1` and an equal call both returned, and added 1. A killed one added 2 if another call had finished it before its repetition. With a `sel`, the repetition could not even be planned.

**The cause.** Only the call that happened to finish an edit learnt of it ([2303](2303-an-edit-is-identified-by-its-values.md)), and a clock decided whether its caller was dead.

**The fix.** An edit that reads its store, or appends without labels, leaves a mark in its line of `history`. A call returns only once it has replaced a mark by its own id, in a second, small edit. A repetition takes the mark and writes nothing; a call whose mark was taken writes again. So returns and effects are equal in number, without a clock. If the edit was given up, its repetition raises an error once. Planning finishes a committed edit of a source, where it may write.

**The test.** `test_a_killed_correction_of_a_selection_is_applied_once_whoever_finishes_it` and the next in `tests/faults/test_interrupted_edits.py`, and the case `take_mark` in `tests/api/test_simultaneous_edits.py`.
