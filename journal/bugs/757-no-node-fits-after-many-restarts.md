# 757: "No node has the memory" after many restarts of the only node

Subsystem: Lost nodes, stragglers and coordinators

Status: partly superseded by [1944](1944-three-known-issues-of-waiting-jobs.md)

**How it shows** (seed 33600982 with formulas). A job's only node was stopped every few seconds, and replaced by one of the same size. With two stages committed, the job failed with "no node that is left has the memory and scratch that this job needs".

**Still open.** It was found just before the release. The cause is not known, and no fix was tried. The failure is reported, with what is committed.

**Test,** expected to fail: `a_job_of_several_stages_outlives_many_restarts_of_its_only_node`.
