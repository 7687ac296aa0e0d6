# 023: What runs of terabytes showed: false stragglers and slow takeovers

Subsystem: The shuffle, and its speed

Kind: measurement

Status: partly superseded by [080](080-one-straggler-rule.md)

The figures are in [docs/scale.md](../docs/scale.md). These are the things that only showed there.

**Busy owners were taken for slow ones.** Tiles of one sub-shuffle fill at the same rate, so all of an
owner's tiles reach their limit, and merge, within the same few seconds. With four working nodes to a
core that looked like a slow machine. The first 45-year run was stopped after four minutes, having read
1.6 times what it had delivered. An owner is now borne for a quarter of the time that its pass has taken
(028e815), which brought it to 1.16. We first required the blame to be unbroken; the simulation showed
that a truly slow owner is then never moved, since blame flickers. Staggering the tiles' merges would
remove the cause, and was not tried.

**More is spilled than sent.** 1.1 TB went to scratch where 0.5 TB crossed the wire. Frames are
compressed and spill is not, and a merge writes a tile's tail again. With 700 MiB of scratch there were
many merges. Keeping frames compressed on disk is the obvious next step.

**A takeover forgets which years are committed.** The successor gives every sub-shuffle a leader, which
keeps the code small (021). But on a full cluster each committed year waits for a gang like any other,
and for half a minute the job's progress seemed to have gone back to nothing. No work was redone. They
should go the way that copies from the cache do, past the queue, and now do (026).

**Many nodes on a small machine keep more memory than they use.** A node keeps its buffers for a minute,
within its budget. One machine of 64 was lost during the run with faults. We do not know why; its sixteen
budgets came to nearly all of its memory.

**A late writer left its files.** The final promise check paused an owner, and then a leader, until their
job had ended. Each woke, finished a write under the sub-shuffle's slot, and was then told to drop its
work, so nobody swept it up. Such writes now outlive their attempt, and look at the slot afterwards
(63ee76a, c602699).
