# 032: Counting subprocesses in a node's memory budget

Subsystem: Memory and disk budgets

Status: partly superseded by [763](bugs/763-a-planner-on-a-small-node.md)

**The problem.** Jobs are planned in child processes ([025](025-coordinator-memory.md)), two to eight at once, and no budget counted
them. A user's could take 256 MiB and the operator's anything: a node of 48 MiB planned from a coordinate chunk of 64 MB.
Leaders now have children too ([031](031-stale-plans.md)).

| Option | Why not |
|---|---|
| Reserve every child from the pool | Floors may fill it for hours, so a submission would wait for a shuffle. A leader would wait for itself. |
| Work out the need from the metadata | Parsing the metadata is part of the need, and libraries allocate what a chunk claims. |
| A larger slack | 16 MiB more would leave a node of 40 MiB with 4 for its work. |
| Watch the child's resident size | A child touches megabytes between two looks. |
| **A limit that the kernel keeps, doubled when it kills** (13e911e) | Chosen. A large plan is begun several times. |

The others were weighed, and not built.

A child starts with 16 MiB of `RLIMIT_DATA`. The slack has *berths* of that size, in a third of it and never none, so a usual
child waits for no shuffle. While it runs it counts as the process's own growth does: what passes two thirds of the slack is withheld
from borrowers, and kept buffers are unmapped. Further children, and all beyond the 16 MiB, are reserved from the pool. That
replaced the count of how many may be planned at once.

| A child that plans all of 45 hourly years | Largest sample of its data segment, MiB |
|---|---|
| 90th percentile, from Zarr v3 or v2 | 7.1 to 8.1 |
| rechunk, which copies the times into its result | 9.8 to 11.6 |
| the same two from a synthetic source, which also holds the stored times | 9.9; 12.5 to 13.6 |

The limit counts what is mapped, so the child has stacks of 256 KiB and one arena. A C library that is denied memory may report its
input as corrupt, so that is believed only when it recurs with twice as much.

**What remains.** Under `--memory 240MiB` a berth is more than a third of the slack. If floors fill the pool then, or owners have
yet to spill, the node can pass its budget by up to that one child. `plan` does not say how much memory planning takes.

**Tried since, and taken back:** a slack that is larger by just what the berth lacks, from 9.3 MiB at 40 to none at 240. It would end
the exception, and small nodes pay for it all the time. A rechunk of the tests that runs in 40 MiB then asked for 59, and under 64 MiB
another was seen waiting for a throttled network in 0 or 1 of about 33 progress lines, where it had been in four fifths (four runs each, on a busy machine).
