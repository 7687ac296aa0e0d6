# 3567: Sharing a result of 0.7.0 opened its earlier stages

Subsystem: Security, permissions and credentials

**Found by** independent testing of upgrades, r09.

**How it showed.** Ada shared a private result that an update of 0.7.0 had made. Bo could then read the kept files of its earlier stage, which tell more than the result.

**Cause.** Only a new job closed their folder.

**Fix.** `share` closes it too, before it lets anybody in. A result that was shared under 0.7.0 stays open until its next `share` or job, which the upgrade steps say.

**Test.** `test_sharing_closes_the_earlier_stages_that_an_older_release_left_open`.
