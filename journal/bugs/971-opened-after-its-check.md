# 971: `gridshift.open` read a result that had just been deleted or replaced

Subsystem: The Python client and the command line

**How it showed.** Beside random deletes and runs in one DEST, one of 700 calls of `gridshift.open` gave values that no request has.

**Cause.** It verified the result, and only then read the claim with which later reads are compared. That could be a tombstone, or a new job's claim, and neither changes while chunks are absent.

**Fix.** The claim is read before the check too, and the check is repeated if they differ. A tombstone is never opened.

**Cost.** Two small reads.

**Test.** `test_a_result_that_goes_just_after_its_check_is_not_opened`.
