# 411: A coordinator that cannot use a store hands over to another node

Subsystem: Slow, silent and unreachable stores

Status: partly superseded by [542](bugs/542-more-handovers.md)

**How it showed.** A coordinator that could not reach a bucket (b02), or could read but not write it (a13), failed every job beside healthy nodes.
Yet a user's server that denied some requests made each coordinator step down as soon as it was elected (i09).

**Cause.** One read decided, only a denial counted, and the next coordinator was whichever node was quickest.

**Fix.** After a submission or a fence has failed, the coordinator probes the job's stores twice. Any error or silence counts, and a bucket in which DEST failed is also written to.
If both probes fail and another node passes all of them, the coordinator names that node in its lease and resigns. Other nodes wait for the lease to expire, so the named one wins.

No probe can be trusted if a user runs the server. So the lease lists the users for whose jobs coordinators have handed over, and each has two turns, until a coordinator has lasted ten minutes.
The operator's jobs have no limit. Having another node plan, claim and fence would need no failover, but would put the lease's check before a claim on another machine.

**Cost.** The lease's format changes. A failure on a silent store is reported up to 6 s later. A user who has had both turns gets the coordinator's error.
A DEST on a file system is not probed with a write, which would make its folder without the rights that a claim gives it (journal 542).

**Tests.** `test_coordinator_stores.py`.
