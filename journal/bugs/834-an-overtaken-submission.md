# 834: A repeated submission fails if an equal request overtook it

Subsystem: Lost nodes, stragglers and coordinators

Status: partly superseded by [1944](1944-three-known-issues-of-waiting-jobs.md)

**How it showed.** In [833](../833-the-promises-checked-a-fifth-time.md), two clients sent one request for one DEST while the coordinator was leaving. Its successor accepted the other client's first, which was then
withdrawn. The remaining client's job failed at once with "a newer job with the same request has taken over", though no such job was open. That breaks promises 26 and 34. It also fails if the other job has committed.
Nothing is lost, and the same command then completes.

**Cause.** The first coordinator had taken a generation in DEST, and had not saved the job. The equal job took the next one. A repeated submission keeps its generation, which by then was fenced off.
While the equal job is open, the repeat joins it, and all is well.

**Why it stays.** `take_generation` could give such a repeat a new generation. But as in [872](872-a-late-closing.md), a stalled coordinator's save could then put the old one back in the job's record.
After one more takeover the job would fail, and only the old generation would be closed, so chunks could appear after the failure. That is worse than this bug, if rarer. A whole fix gives the repeat a new job id. None was tried.

**Test.** `test_a_repeated_submission_runs_after_an_equal_job_that_overtook_it` is expected to fail.
