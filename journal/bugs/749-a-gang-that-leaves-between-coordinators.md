# 749: A rolling restart was charged to a job's retries

Subsystem: Lost nodes, stragglers and coordinators

Status: superseded by [1360](../1360-one-deadline-without-net-progress.md)

**How it showed** (seed 31600117 with formulas). A job was charged a retry in a rolling restart, though clean exits must cost nothing.

**Cause.** Three of a gang of four left before they had reported to their leader, just after the coordinator had. The next two coordinators left while they still waited for nodes, so nobody told the leader.
It found most of its gang silent and resigned, which is charged as a leader that cannot be reached.

**Fix.** A new coordinator notes the gang that each leader believes in. If most of those nodes are no longer in the gang when the leader resigns, that is not charged. It holds once for each attempt and coordinator, so a job still ends.

**Cost.** None. Members that crash were never charged to the retry budget.

**Tests.** `a_leader_whose_gang_has_gone_during_a_failover_resigns_for_nothing`, `a_gang_that_leaves_between_coordinators_costs_no_retry`.
