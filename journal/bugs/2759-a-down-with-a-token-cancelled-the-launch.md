# 2759: A `down` that was refused for its token cancelled the Slurm job

Subsystem: Security, permissions and credentials

**Found by** independent testing of launching, w01.

**How it showed.** It exited with 2, after it had withdrawn the launches and run `scancel`. So did one whose token file could not be read.

**Cause.** Only the coordinator refused a token, and the launches go first. An error in connecting was passed over at that point.

**Fix.** `down` connects once, before it changes anything, and refuses a token itself.

**Test.** `test_a_down_that_is_refused_for_its_token_withdraws_no_launch`.
