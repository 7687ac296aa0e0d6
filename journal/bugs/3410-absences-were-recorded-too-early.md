# 3410: Absent chunks were recorded as they were at the first planning

Subsystem: Updates and edits

**Found by** independent testing of updates, p05 and p06.

**How it showed.** Chunks arrived while a filled job was queued, or before it was resumed. They stayed on record as absent, so an update turned their values into NaN once the source had lost them. And after a run had failed for an absent chunk, following its advice to fill was refused, or ended the updates.

**Cause.** DEST kept the record of its first plan, which notes absences only if that plan fills.

**Fix.** Each job that fills surveys the absences again at its end, with its own plan ([3407](3407-an-append-hid-lost-chunks.md)), and corrects the record. The survey comes before the final check of the inputs, so if that passes, it has seen what the job has read.
An update that fills, of an unfinished first run that did not, is judged at its commit: each sub-shuffle that was committed must have as many valid values again.

**Cost.** Plain runs that fill look up their input chunks once more. A run does not fail if that survey or the correction does, and then keeps the first record. The filled update of a failed plain run is refused if it is cut otherwise: the same plain run with the option finishes it.

**Tests.** `test_a_chunk_that_comes_after_the_planning_is_missed_later` and the next two.
