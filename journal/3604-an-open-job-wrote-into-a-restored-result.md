# 3604: After a restore, an open job committed into another job's update

**Found by** independent testing of backups, r07.

**How it showed.** An update to means was open while its nodes were down. The result was restored from a backup, and updated to maxima. When the nodes came back, the first job reported `committed`. If the second had been killed, the result held both statistics, and `verify` passed.

**Cause.** A job knew its place by the claim's id and a generation. The backup has that id, and gave the generation out again.

**Fix.** The claim also names the job. Before each sub-shuffle, its verdict and its end, a job reads whose generation it has. That costs one more read for each sub-shuffle, beside three others, and one for the verdict. The protocol and the formats of jobs and plans are raised.

A restore and a second job that both fall within one sub-shuffle of the first are noticed only after its commit. That needs the running nodes to miss that DEST was replaced, which staging in a folder checks.

**Test.** `test_the_open_job_adds_nothing_to_a_later_update`.
