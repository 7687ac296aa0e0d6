# 3208: A job hung because every member left the reading to another

Subsystem: Lost nodes, stragglers and coordinators

**Found by** the simulation, seed 200005631.

**How it showed.** In the second pass of a rechunk on three nodes, all reading stopped for good, without an error.

**Cause.** Two rules let a member rest. An owner that is behind reads nothing while some other reader is not behind. And an owner with a backlog reads nothing. Two owners were behind, and the third had a backlog. With nothing under way, neither state could change.

**Fix.** A member with a backlog is no longer one that the others may leave the reading to. At least two thirds of the readers have none, so somebody always reads.

**Test.** That seed, and `owners_that_are_behind_read_if_the_only_other_one_has_a_backlog`.
