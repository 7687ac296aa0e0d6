# 2612: A repeated request forbade undoing a correction

Subsystem: Updates and edits

**Found by** independent testing of stored results, v02.

**How it showed.** A gateway repeated the `PUT` of a record of uploads after the next update. An update back to the first values was then refused for good, and edits for 15 minutes.

**Cause.** The record's files had been replaced since, so its uploads looked stalled.

**Fix.** A batch's name has its revision. Installing the next revision settles every upload that could still pass its check, so a record that is found after that is dropped. A record of markers is dropped once its own revision is installed. Each record that is left over costs two more requests.

**Test.** `test_a_late_record_of_uploads_forbids_no_later_update`.
