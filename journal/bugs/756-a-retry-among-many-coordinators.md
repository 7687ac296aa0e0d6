# 756: Coordinators that stop in quick succession cost a job a retry

Subsystem: Lost nodes, stragglers and coordinators

Status: superseded by [1360](../1360-one-deadline-without-net-progress.md)

**How it shows** (seed 33200756 with many faults). Six coordinators in a row were stopped within six seconds. A leader found two of its gang of three silent and resigned, and its job was charged a retry, though clean exits must cost nothing.

**Cause.** Not confirmed. It resembles [749](749-a-gang-that-leaves-between-coordinators.md), but only one of the two silent members had left, and the other was alive, on a slow link.

**Still open.** It was found just before the release, and no fix was tried. No data or answer is at stake.

**Test,** whose seed [no longer meets the bug](../1165-two-pinned-seeds-changed-course.md): `a_gang_that_leaves_among_many_coordinators_costs_no_retry`.
