# 1803: Only a late reader's unread batches are repeated

Subsystem: Lost nodes, stragglers and coordinators

Written afterwards, from commit 525c5a42. Its measurements were not kept. It refines "Late batches" in [1320](../1320-recovery-without-a-barrier.md).

**The problem.** A reader has batches that it has yet to read, and batches that it has read and is delivering. Once most members had nothing left to read, a reader with one slow read became overdue,
and others repeated both kinds. But while most members are still delivering, they wait for the same owners. A second read of such a batch joins the same wait, and gains nothing.

| While most members have | Others repeat |
|---|---|
| batches to read | nothing |
| only batches to deliver | the late reader's unread batches (before: all of them) |
| nothing in hand | all its batches, since its own link is then the likely cause |

**The choice** is `Overdue::Unread` and `Overdue::All` in place of one flag. The level only rises until the reader's hand is empty, so a batch is not queued and taken back by turns.
Never repeating a batch that is being delivered would be simpler, but one slow link would then hold up the gang.
