# 026: What a change of coordinator costs, and how jobs end

Subsystem: Lost nodes, stragglers and coordinators

**Committed years seemed lost** for half a minute after a takeover on a full cluster (023). Reading the
manifests at the coordinator would have been quickest, but they are large, and one may not be published
yet. So the successor only lists them, shows them as committed, and gives each a leader without a gang,
past the queue. A leader that finds its own job's manifest no longer looks at the inputs again.

**The wait for new gangs.** Simulated seconds from the fault until the next sub-shuffle starts, the
median of 16 seeds on six nodes. Both columns already have plans in the job records (025).

| The coordinator is | before | after (d5d0009) |
|---|---|---|
| killed | 1.46 | 1.37 |
| lost with its machine | 6.49 | 4.41 |
| paused | 6.47 | 6.47 |

We had expected a long tail after the lease changes hands. It is 0.3 s: nearly all is the wait for
evidence. A paused process cannot be told from a starved one, so any shorter wait would depose busy
coordinators too, and that one stays. But a kernel accepts connections for both. A coordinator whose
*machine* does not answer, and whose lease stands still for 2 s, is now given up at that point. And a node
whose bell breaks reports at once, in place of at its next heartbeat.

In the promise check with forty users, on a machine at a load of 200, clients had no answer for 0.3 to
2.0 s at three takeovers and for 7.5 s at the fourth.

**A job's age** was the difference of two nodes' clocks. Its record now has its age when it was written,
and the time that it has lain there comes from the store's own stamps on it and on the new lease. On S3
that is good to a second.

**A coordinator that a store denies** failed every new job. Stepping down at each denial would let one
closed bucket depose node after node. So it first asks up to eight others to knock at the same place, and
steps down only if one is admitted. A key that may read but not write is not found out in this way.

**A cancel after the last manifest** now ends as `committed`. Not so if a manifest is an earlier job's and
no leader has yet checked its inputs, since the result may then be stale.

**A listed manifest** is not yet a durable one: its leader may have died before it synced the folder. The successor
now syncs that folder before it shows anything as committed.

## A successor that is behind

At 1,000 nodes on one-core machines it took three coordinators and 17 s to settle ([030](030-wide-gangs.md)). To see that
here, the coordinator of 1,000 nodes was killed during a job, and each successor was pinned to a busy core, of which it got
6 to 8%. That is far less than it had there. One run each, of 20 s:

| | Successors | Most pleas | Renewals of the lease | Live nodes taken for silent |
|---|---|---|---|---|
| before | 2 | 1,365 | 6 each | none: it heard too few |
| the first two changes below | 1 | 137 | 17 | 15 |
| all three | 1 | 222 | 23 | 0 |

- **Nodes pleaded against a successor that they had never called**, since they had been without a coordinator for long enough.
  Each plea is a synced write, and they could outnumber the nodes that had been heard. Now a node tries it first.
- **The coordinator measures its own delay.** Its tick waits in the same queue as the calls. The time by which it is late counts
  against no node, does not shorten the wait for what is still running, and does not bring a resignation nearer.
- **Connections were accepted on a thread of their own**, so a thousand handshakes were queued ahead of the lease. The listener
  is now a task like any other, and the backlog stays in the kernel.

A node costs its new coordinator some 2 ms of processor, so at that share it had heard only 400 to 800 after 18 s. With a
still smaller share a successor cannot renew its lease in time: the first two rows then lost it again and again, and the third was not tried.

At dfbb216, with a quarter of a core, the one successor came after 1.2 s, had heard 900 nodes after 10 s and all after 12, and
saw no plea and no silence. Idle nodes rest for up to 10 s before they look for it.

These runs also left nodes behind after `down`: one that had missed the takeover took the shut-down cluster for a vacant one.
Now only a new node does.

## What ten faults cost

They add 15 s to a job of 13 s, in which a gang lasts two. By the timers, a killed coordinator starts no gang for 1.2 s and then
2 s more, and a paused one for 6.5 s and 2 s more: 12 of the 15. The other eight each hold up one gang, for 4 s if they are pauses.

We cut none of it. The 2 s are the wait for running attempts to be reported, and a member takes that long to give up a call
to an old coordinator that does not answer. To start sooner is to run a sub-shuffle twice. Watching the lease while the
old coordinator is being probed would save 1.5 s of the 6.5, but the starved successors above went that long between renewals.
