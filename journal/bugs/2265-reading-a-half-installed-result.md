# 2265: A job could read a half-installed result

Subsystem: Committing and verifying Zarr results

**Found by** the design review (g11, W5).

**How it showed.** With `old_result="checked"`, or a damaged record of the revision, a job computed from old and new chunks.

**Cause.** The check was a side effect of the one for old releases, and dropped its errors.

**Fix.** Every Zarr source is checked, and the option excuses only an old release.

**Test.** `test_no_job_reads_a_half_installed_result_that`.
