# 045: One retry budget, clean exits, and nodes of unequal size

Subsystem: Lost nodes, stragglers and coordinators

Status: partly superseded by [1360](1360-one-deadline-without-net-progress.md)

## The problems

An outside check of 60cf308 found three ways in which a healthy job failed, and reading found two more.

- Ten graceful restarts of the coordinator failed a job. Nine of its only large worker did too, and blamed healthy chunks.
  Nothing told a clean exit from a crash.
- With the only large node away for a second, a job was refused for good. An accepted one failed after 40 s.
- A job that had a gang, but only gave way to another, was charged for every lost coordinator.
- If the only large node was left out as slow and then let back in, the job kept its verdict "fits no node". That verdict
  was thrown away only when a node joined or went. A large cluster also never used its coordinator, even if no other node fitted.
- Sizing goes through every tile, and did so under the scheduler's lock, which heartbeats and the lease need.

Failures were counted in five places with five thresholds: lost coordinators in the record, a flag that excused them,
weighted setbacks in memory, lost leaders, and a doubled weight after a takeover.

## The retry budget

Each sub-shuffle may spend 12, and what it has spent is in the job's record. A crash costs 1, and giving up costs 4, so
that four tries of half a minute still end a job within three minutes. The other options were weighed, and not built:

| Option | Why not |
|---|---|
| One number for the whole job | One fault that strikes 13 leaders at once would fail the job. A sub-shuffle that always fails would be excused by every commit of another. |
| No write before a job's work begins | A job that kills the coordinator before the write lands would never be charged. The write is spared on an idle cluster, where the first record says it. |
| Marking a job as running when it has a gang | That is what charged jobs which only gave way. It must now be first in line on some node, or be seen to advance. |
| The coordinator tells leaders who left cleanly | It cannot while it is itself being replaced, which is just when a rolling restart needs it. The node tells its leaders itself. |

A successor knows of a clean exit from the old lease, which says that it was given up. It charges nothing for leaders
that it never heard, so a node that was both coordinator and leader counts once. Without a takeover, a sub-shuffle now bears
12 lost leaders where it bore 15.

**Crash markers stay** (they were called trails). Without them nothing names the input when it kills leaders and
coordinators too, as it always does on one node, and [034](034-deadly-inputs.md) measured up to 360 s against promise 11's 180.
They had a defect of their own: a read that was cancelled left its marker, which counted as a crash. A task of the node now
removes it.

## Unequal nodes

The coordinator remembers for two minutes the sizes of nodes that have gone, and the lease carries them to a successor.
A job that fits one of them is accepted, and waits that long. One that fits none is refused at once, as before. Two
minutes leave room for promise 11's three. A coordinator refuses nothing for its size in its first second.

## Sizing

The scheduler asks for a sizing, a compute thread makes it, and the result comes back as an event. A result is kept for as long
as the nodes on offer are the same, so there is no list of events that must clear it. A job keeps its place in line
for half a second meanwhile. Finding the time of a failed input chunk, which goes through every input, left the lock too, and so did
working out an ended job's maps.

With 1.6 million tiles on one node, the slowest `status` call while the job began took 2.98 s at 60cf308 and 0.18 s after
(one run each, on a busy machine).

Still under the lock, and not measured: the cache key, which goes through the tiles along each axis, and counting in the
manifests that a job's closing finds and its leaders had not reported.

## What the simulation found

A third of the scenarios now have unequal nodes, some too small for the job, and a sixth have 14 to 23 graceful restarts in the
middle of reads. A run whose only faults are clean exits and joins may charge nothing to a job or an input. The first 1,000 seeds
found two bugs, both in this change:

- A job that fitted no node was sized for an empty list of nodes, and divided by zero.
- When the large node came back after more than 40 s, it was no longer awaited, and not yet in the sizing. The job failed in that instant.

After those two fixes, seeds 0 to 1,000 and 5,200 new ones, from 500,000, broke no promise. With clean exits charged again, to
jobs and to inputs, 13 of the first 150 seeds did. Both are now mutants. `make test` checks only that each mutant still applies,
since each takes a build and a thousand seeds.

Tests that pinned seeds are now scenarios, and assert that what they are about occurred. The new draws showed why: seed
208372, kept for a poison input, had become a run of 22 restarts.
