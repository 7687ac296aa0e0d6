# 695: A DEST that is a file fails, and is not refused, beside an unloaded job

Subsystem: Lost nodes, stragglers and coordinators

**How it shows.** While the coordinator has not read one job ([750](750-jobs-beside-an-unread-plan.md)), a request whose DEST is a plain file fails after about 20 s, with status 1 and "Not a directory". Otherwise it is refused with status 2. Nothing is written in either case.

**Cause.** The look for the unread job's claim comes before the check of DEST, and only that check turns this error into a refusal.

**Still open.** No fix was tried. The look could take a file for a DEST without a claim.

**Test,** expected to fail: `test_a_dest_that_is_a_file_is_refused_beside_a_plan_that_is_too_large`.
