# 492: Which results and caches of 0.5.0 an upgrade keeps

Subsystem: Sources that change, resuming and upgrades

Status: partly superseded by [1191](1191-what-an-upgrade-keeps.md)

**How it showed.** Fixing a wrong answer is not enough: a resume keeps the years that are committed, and a cache serves them to the next user.

**Cause.** The request's hash says what was asked, and not by which rules it was answered. But promise 38 of 0.5.0 says that open jobs go on after an upgrade, so refusing every old DEST would break that for the main job, whose bytes have not changed.

**Fix.** `RESULT_FORMAT` is 6, which changes every key of the result cache. A DEST of format 5 still resumes if it has the request's hash, and that hash now holds the format unless the plan is on a short list of what is known to be unchanged: rechunks and reductions by periods, of a box of the job's own Zarr source ([520](bugs/520-old-manifests.md)). A list of what is right is safer than a list of what was wrong. **Cost:** any other open job of 0.5.0 fails and says why, and its DEST needs `--overwrite`; caches start cold.

**Test.** `test_nothing_that_was_computed_by_a_wrong_rule_is_kept` and `test_open_jobs_of_a_released_version`, on buckets that the real 0.5.0 left.
