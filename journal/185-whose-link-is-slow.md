# 185: Stragglers: telling which end of a link is slow

Subsystem: Lost nodes, stragglers and coordinators

Status: partly superseded by [1960](1960-readers-time-the-links.md)

## The problem

`test_node_slowed_tenfold_while_reading_has_its_work_moved` failed in 2 of 48 runs on a quiet machine ([080](080-one-straggler-rule.md)), and in 6 of 16 on one with a load of 130 on 32 cores.
Four earlier fixes had each changed which lone frames count as an owner's work, without a look at the leader's accounts. A log of those accounts showed three faults.

- **The slow owner's time was dropped.** The clock left out the lone frames of the reader that took longest, in case that reader's link was the slow one.
  But in a gang of three, one reader often sends nearly everything. In one pass the clock counted 1.4 s and dropped 5.2 s.
- **Sending was nobody's time.** A slow link is slow both ways. The node's frames kept the other owners waiting for over half of a pass, and that was left out on both sides.
- **An early estimate stayed.** At the start of a pass a slow owner has had little to do, so its estimate doubled. If it ended the pass just short of being behind, nothing replaced that.

## Options

The test's ratio must be under 0.5. All runs were side by side, in a debug build, at a load of 110 to 140.

| | Runs that failed | Worst ratio |
|---|---|---|
| As it was | 6 of 16 | 1.29 |
| Each reader's lone frames count for as long as its bytes would have taken the median reader | 4 of 16 | 0.92 |
| And a node that was slow always gets a new estimate | 4 of 16 | 0.75 |
| **And the rest of a lone frame's time is charged to its reader** | **0 of 48** | 0.47 |

Each second of a lone frame now belongs to one end of its link. A reader is charged only if most other owners name it, and with the time of the median one.
A slow owner's readers differ by chance, so one owner's word would blame a healthy reader. The charge lowers a node's share and withholds batches, and never moves shards.

This deletes the second baseline, and the exception for a member without batches.

Not built: a reader that times its own round trips. They include the wait for a slow owner's credit, so in a wide gang every reader would look busy, and hide that owner.

**Wrong guess:** that the slow link was noticed a year late. It was noticed in time, but judged a third as fast as the others where it was a seventh, and so it kept one shard of six.

## What is left

Two slow readers in one gang split the owners' votes, and are then judged by what they receive alone.
