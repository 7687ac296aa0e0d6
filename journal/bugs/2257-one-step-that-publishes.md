# 2257: A short outage left an update half installed for good

Subsystem: Committing and verifying Zarr results

**Found by** the design review, and independent testing under faults (a05, g11, W5, P3).

**How it showed.** DEST was away for 25 s, or the coordinator alone lost it, while an update replaced its chunks. The job failed, and old and new years stayed side by side. A failed verdict that could not be recorded was dropped, so a paused coordinator could still commit.

**Cause.** The verdict, the installation and the snapshot were three single tries.

**Fix.** They are one repeatable step. A complete job repeats it, and its fence, for a minute, and hands over if another node reaches DEST. After that the job fails and says that more may commit, and the loop over `unfenced/` records the verdict or finishes the installation. So does a coordinator that cannot read the job's plan. Retrying for ever would break the three minutes of promise 11. A failed job's snapshot is not committed later, since a repository shows no mixture. A complete job whose DEST is gone now fails a minute later.

**Test.** `test_a_complete_job_outlasts_an_outage_of_its_dest` and its neighbours in `tests/faults/test_job_end.py`.
