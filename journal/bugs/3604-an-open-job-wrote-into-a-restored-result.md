# 3604: After a restore, an open job committed into another job's update

Subsystem: Sources that change, resuming and upgrades

**Found by** independent testing of backups, r07 and r15.

**How it showed.** An update to means was open while its nodes were down. The result was restored from a backup, and updated to maxima. When the nodes came back, the first job reported `committed`. If the second had been killed, the result held both statistics, and `verify` passed. With no second update, the first left its marks in the restored result, which then passed for half updated.

**Cause.** A job knew its place by the claim's id and a generation. The backup has that id, and gave the generation out again.

**Fix.** The claim also names the job. Before it writes anything for a sub-shuffle, its verdict or its end, a job reads whose generation it has. That costs one more round trip to DEST for each sub-shuffle. The protocol and the formats of jobs and plans are raised.

A restore and a second job that both fall within one sub-shuffle of the first are noticed only after its commit. That needs the running nodes to miss that DEST was replaced, which staging in a folder checks.

**Test.** `tests/faults/test_restored_result.py`.
