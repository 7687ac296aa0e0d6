# 726: Why an open job of 0.4.0 with several stages fails after an upgrade

Subsystem: Sources that change, resuming and upgrades

**How it showed.** An open job of 0.4.0 with several stages went on under 0.5.0, by its stored plan. It now fails, and says why.

**Why it stays.** What such a job has committed must not be kept. Its earlier stages were rounded by a rule that has been corrected ([262](../262-one-precision-for-each-value.md)), and the versions of their boxes cannot be compared with a stored source ([520](520-old-manifests.md)).
So to go on is to delete what DEST holds, and to start again. A coordinator would do that unasked, while it recovers its jobs, and a crash in a bucket would leave DEST closed ([200](../200-late-deletes.md)). That was not tried: the failure loses nothing, and `--overwrite` does the same work in safety.

**Test.** `test_an_open_job_of_several_stages_goes_on_from_0_4_0`, which is expected to fail.
