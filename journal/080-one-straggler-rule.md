# 080: One rule for stragglers, in place of six

Subsystem: Lost nodes, stragglers and coordinators

Status: partly superseded by [185](185-whose-link-is-slow.md)

## The problem

Six rules overlapped: the readers' blocked share with its vote, late owners, late reads, lag behind the other owners, the throughput estimate, and the
coordinator's quarantine. They had 17 constants (the new rule has 7), and had misfired in journals [023](023-scale.md), [030](030-wide-gangs.md), [033](033-slow-owners.md),
[053](053-fetching-ahead.md) and [068](068-shared-scans.md). On 254 machines a healthy node was judged slow, and 3 TB were read again. With 60 seeds in place
of 6, `a_slow_member_is_assigned_fewer_shards` failed.

What they had in common: a verdict came after a short time, whatever acting on it would cost.

## One measure

Each member reports two times: how long it has had any work of the attempt in hand, and how long it has worked on its shards. Waiting for a peer
is neither. By the utilisation law, a bottleneck is busy all the time, and the median member's busy share says how much faster the gang could go
without it. The readers need no table of owners, and there is no vote and no window.

A frame that is arriving counts as work only while a second one is too. Otherwise a reader with a slow link would keep every owner busy, and hide itself.
That was too strict. Behind three equal, full links a healthy node was excluded in 10 of 20 runs on a busy machine. An owner that is behind gets no batches, so its link carries twice
what the others' do, and they receive from one reader only, one frame at a time. Counting lone frames for all but the slowest reader (b3b2953) passed in a debug build, and failed again in a release build.
Counting all of them hid the simulated slow link. So lone frames now count only when deciding whether to move the shards of a member that has no batches, and so cannot have sent them.

That fix (d48cbbdb) also dropped b3b2953's count, and a link that had become ten times slower then often went unnoticed: with fewer bytes to send, its frames too arrive one at a time.
The test of that case failed in 12 of 24 runs side by side. The clock now has both: lone frames count for all but the slowest reader, and that reader's only for the decision above.

| | Slow link: runs that failed | Equal links |
|---|---|---|
| No lone frames count | 12 of 24 | 0 of 24 |
| An owner with twice the median's time, lone frames included, gets a low estimate | 3 of 24 | not run |
| And at 1.25 times it gets no batches | 8 of 48, and three starved a healthy node | not run |
| **Both counts** | **2 of 48** | 0 of 24 |

So `test_node_slowed_tenfold_while_reading_has_its_work_moved` could still fail. [Journal 185](185-whose-link-is-slow.md) replaces these counts.

## When to move shards

`cargo run -p gridshift-sim --example stragglers` has the cases. Six nodes, 8,000 hours, and one node with ten times slower cores unless stated.
Each cell is the median of simulated seconds, and of the input read, over 6 to 10 seeds. Without a fault a rechunk takes 22 s, and a p90 23 s.

| | Rechunk | p90 | Two slow nodes | Slow from halfway | Slow link | Three jobs |
|---|---|---|---|---|---|---|
| The six rules | 48; 1.38 | 73; 1.39 | 72; 1.34 | 86; 1.00 | 13; 1.49 | 89; 1.12 |
| A. Never: only new work is withheld | 122; 1.00 | 139; 1.00 | 129; 1.00 | 94; 1.00 | 22; 1.00 | 164; 1.00 |
| B. Once the owner has been busy four times as long as the median, in all | 99; 1.93 | 70; 1.39 | 116; 1.71 | 94; 1.00 | 22; 1.00 | 201; 1.56 |
| C. Once its delay beyond three times the median exceeds the cost of a repeat | 55; 1.45 | 51; 1.33 | 134; 1.36 | 71; 2.00 | 24; 2.00 | 124; 1.28 |
| D. Once the delay still to come, at its pace so far, exceeds that cost | 46; 1.38 | 47; 1.33 | 71; 1.35 | 87; 2.00 | 16; 1.71 | 127; 1.36 |
| **E. Once both the delay so far, beyond twice the median, and that to come exceed it** | 50; 1.41 | 51; 1.33 | 73; 1.36 | 94; 1.00 | 16; 1.71 | 93; 1.13 |

The last four columns are rechunks. A to D differed from E in one expression of `Pace::is_late`, and were switched in an uncommitted build. C's two slow nodes
and the three jobs of A to D were measured before the fixes under "wrong guesses".

D is the fastest, but early in a pass it acts on a delay of a few seconds, at a cost of many more. That is the mistake of the old rules.
**We chose E,** which is ski rental: a wrong guess costs at most the delay that has happened already. Its second half keeps it from moving shards just before they would have finished, as C did.

Without a fault E read the input exactly once in all 100 runs: with 6 and 16 nodes, unequal nodes, three jobs and a saturated store. Of 20 runs with a slow spell of 8 s
and 20 with four pauses of 3 s, one moved shards and read 1.23 times the input. The six rules moved them in three, and read up to 1.77 times.
E is worse for a p90 that turns slow halfway: 98 s and one read, for 52 s (at worst 93) and 1.74 reads.

## On seven one-core VMs

The p90 of one synthetic year (25 GB), alternately with the commit before. All runs wrote the same bytes, and those without a fault read the input once.

| Seconds | The six rules | E | E, with the check for a backlog |
|---|---|---|---|
| First run on new nodes | 12.4, 11.8 | 15.9, 15.5 | 12.3 |
| Later runs | 9.4, 10.3, 9.0, 8.9 | 9.6, 9.5, 9.0, 9.1 | 9.1 |
| One link capped at 40 Mbit/s: first run, then later ones | 14.5, 11.2, 10.1 | 16.3, 10.2, 10.7 | not run |

**So one of the six came back.** An owner with a longer backlog of frames than most gets no batches until it has caught up. Busy times are too coarse for that: we think that on fresh
memory each node stalls briefly in turn. The check is flow control, since it takes no work away and reads nothing again. The simulated figures above are without it.

## Wrong guesses

- *That a tenth of a share is little.* Behind the capped link it was still too much, and later runs took 16 to 21 s. The least share is now a hundredth.
- *That those runs were slow because frames arrive one by one,* and so count as no work. We built a clock that counts them, and the runs were no faster.
- *That an estimate may recover at once.* With one shard a slow owner looked fast until its last moment, and one seed of 60 gave it a full share again. It now at most doubles.
- *That one peer is enough to compare with.* In seed 7089 of the local cache's sweep, a one-core node that was busy with other sub-shuffles lost its shards to a four-core node.
  A pair now waits four peer timeouts. An owner's busy time still includes what other attempts of the same priority take from its cores.
- *That a lower share could stand in for the quarantine by itself.* An owner that no longer reads looks only four or five times slower, so it kept a shard,
  and each of three jobs had to find it anew: 133 s. A member whose shards were moved is now credited with the least throughput at once: 93 s.
- *That later jobs held shards there already, and should drop them on the first job's verdict.* We built that, and it changed nothing.
- *That all accounts should restart when shards move.* The second of two slow nodes then began from nothing, against a higher cost. A delay is now kept.

## What is left

A node that turns slow halfway is waited for, since a second read would gain little. Gangs of one node have nobody to compare with, and the
coordinator no longer keeps a slow node out of them. The simulation charges for each task and not for each byte, which understates what a smaller share gains.
