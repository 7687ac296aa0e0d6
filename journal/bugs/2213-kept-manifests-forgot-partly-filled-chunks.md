# 2213: An append failed an update that had kept the last year

Subsystem: Updates and edits

**Found by** an independent tester, from reading the code.

**How it showed.** The final check took the append for a correction, if the kept year's files had been recent when it was computed.

**Cause.** Keeping such a manifest renews its digest of versions, and dropped the record of its partly filled chunks.

**Fix.** That record is renewed too, at no cost.

**Test.** `test_an_append_after_an_update_has_kept_recent_inputs`.
