# 2463: `down` on a copy of CLUSTER cancelled the original's Slurm job

Subsystem: Running and watching a cluster

**Found by** independent testing of the operator's tools, f12.

**How it showed.** The job was still in the queue, so no coordinator could say that the folder was a copy.

**Cause.** A copied launch record was as good as the original.

**Fix.** A record names its folder. After withdrawing it, `down` cancels the job only if that folder no longer has the record. That holds for another path to the same folder, and for a moved one.

**Test.** `test_down_on_a_copy_leaves_the_originals_job_in_the_queue`.
