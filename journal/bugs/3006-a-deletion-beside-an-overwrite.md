# 3006: A deletion beside an overwrite left a broken result

Subsystem: Updates and edits

**Found by** independent testing of [2857](2857-two-overwrites-left-no-result.md), y09.

**How it showed.** In a bucket, both commands failed. The overwrite called its result damaged, and DEST held a claim without a result.

**Cause.** The deletion removed the overwrite's staged copy after that had counted its files.

**Fix.** An overwrite that has the claim and finds a staged file lost stages its result again under a new claim, up to twice. The new result is whole beside DEST all that time. Sparing staged copies in `delete` would have left the copy of a killed overwrite for good.

**Test.** `test_an_overwrite_outlasts_a_deletion_that_removes_what_it_has_staged`.
