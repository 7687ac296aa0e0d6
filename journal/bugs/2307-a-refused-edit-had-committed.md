# 2307: A region write that was refused took effect later

Subsystem: Updates and edits

**Found by** the recorded check of the whole cluster, a06.

**How it showed.** After a late request on S3, a call raised `RequestRefused`. The next edit installed its values.

**The cause.** The check for stalled uploads came after the commit, and its error counts as a refusal.

**The fix.** That check, and the one for unfinished deletions, also come before the commit. No error after the commit is a refusal: it says that the change has begun, and that the same call finishes it. The late request still holds edits up for 15 minutes.

**The test.** `test_a_write_that_is_refused_for_a_late_request_never_takes_effect` in `tests/faults/test_interrupted_edits.py`.
