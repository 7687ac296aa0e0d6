# 740: Killed coordinators failed a healthy job

Subsystem: Lost nodes, stragglers and coordinators

Status: superseded by [1360](../1360-one-deadline-without-net-progress.md)

**How it showed** (b10). A job failed once 13 coordinators had been killed before its first commit.

**Cause.** Each crash was charged to every running job, since a job may be what kills ([045](../045-retry-budget.md)).

**Fix.** No node can tell SIGKILL from the kernel's OOM killer, so the job has to show its innocence. It can kill a coordinator by its work on that
node, or while the coordinator hands its work out. So after six crashes it is *isolated*: it runs on other nodes, and its record says that it runs only
from the start of an attempt to the leader's first report. That report also takes back the crashes after the sixth. Work that does kill now kills
leaders and readers, whom a live coordinator counts. An attempt that a new coordinator adopts has been handed out already.

Two other rules were weighed. Forgiving a job that makes progress does nothing for one whose chunks are slow, and a job that kills late always makes
some. Pausing the job to see whether coordinators still die stops healthy work, and two harmful jobs would excuse each other.

**Left, and why no fix is possible.** If only one node fits, or the leader is killed each time, the cluster sees just what it sees of a job that makes
its node run out of memory: 13 times the node at work on it has died. Any rule that spares the one lets the other kill nodes for ever.

**Cost.** An isolated job has one node less. If one of its gang is elected, that node's shards are read again.

**Tests.** `a_healthy_job_outlives_thirty_coordinators`; `an_isolated_job_is_charged_only_while_it_could_crash_the_coordinator`. Expected to fail:
`a_healthy_job_outlives_thirty_kills_of_its_only_node`; `a_healthy_job_outlives_thirteen_kills_of_one_sub_shuffles_leaders`.
