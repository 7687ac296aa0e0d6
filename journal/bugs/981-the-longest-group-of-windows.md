# 981: A climatology of windows was accepted, and then lacked memory

Subsystem: Memory and disk budgets

**How it showed.** Monthly maxima of windows were accepted on nodes of 70 MiB. Ten of twelve sub-shuffles committed, and the job then failed with "no node that is left has the memory".

**Cause.** Only the sub-shuffles with the most elements, the largest tile and the largest input chunk are sized before a job starts. An owner of windows also holds all the rows of one group,
and the longest group was in another sub-shuffle.

**Fix.** That one is sized too, so the job is refused with the memory that it needs.

**Cost.** One more sub-shuffle of a climatology may be sized.

**Test.** `the_largest_sub_shuffles_have_the_longest_group_of_windows`, in the snapshots of plans.
