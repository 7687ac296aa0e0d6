# 743: A user's third handover of the coordinator in ten minutes failed

Subsystem: Slow, silent and unreachable stores

**How it showed.** Where different nodes can use different buckets, a user's third change of bucket in ten minutes failed.

**Cause.** A user had two [handovers](../411-handing-over.md), so that none could depose every coordinator (i09).

**Fix.** Honest use and abuse look alike here: a user who owns two buckets can close each to half of the nodes. So further handovers are paced, and not refused.
For the third the coordinator must have lasted 4 s (`--silence`), and that time doubles up to 128 s. The request waits meanwhile. Jobs that use a web server keep the
limit of two, since such a server can pass or fail each probe as it likes, and no handover need ever help.

A coordinator that was elected in the last 4 s, and finds no better node, asks again when those are over: its predecessor may not have rejoined yet.

**Cost.** An error can come up to 4 s later, just after a failover. One user can cause a failover every two minutes. Running attempts outlive it, and submissions that are being planned start again.

**Tests.** `test_a_user_takes_turns_with_buckets_that_different_nodes_can_use`; `each_further_handover_for_a_user_waits_twice_as_long`.
