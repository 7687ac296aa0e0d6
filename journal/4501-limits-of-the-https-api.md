# 4501: The HTTPS API counts calls by user, and paces queries by processor time

Subsystem: Security, permissions and credentials

**Problem.** The API faces a network. One user must not shut out another or take a node past its budget, and a hundred clients may slow a job by a tenth at most.

**Connections.** The node's own port gives a connection to the first user who calls on it. A reverse proxy sends many users' calls over one connection, from one address. So here a connection is a stranger's, in a call, or idle, and only a call has a user. Each state has its own limiter, in which the largest holder gives way. With one limiter for strangers and idle users, the proxy's address would be the largest holder, and handshakes would be evicted while idle connections stayed.

**Memory.** A body reserves four times its `Content-Length` before it is read, from the user's share and from the node's pool, and an answer keeps its reservation until its last byte is sent. A query's length is not known beforehand. Reserving the most would let a full pool stop even `describe`. So a query takes what is free, or else 64 KiB, and a subprocess whose answer is longer says only how long, and runs again.

**Waits.** Refusing a user's seventeenth long poll would keep that client from ever seeing its job. They take turns at the coordinator instead, so 64 get a status each second.

**Processor time.** A query is a process, of 25 ms alone and 50 ms beside a job. That is in the dev profile, on a virtual machine under other load, where it is mostly page faults: the command itself takes 47 ms in a release build. Measured: one node with two threads, pinned to two cores, runs an endless mean, while 100 users ask for `schema` without a pause. The figure is the queries' part of the processor time of the node and its children.

| Option | Queries' part | One light user's query |
|---|---|---|
| Half of the threads at once, at nice 10 | 28% over 12 s | 88 ms |
| **Half of the threads at once, and a token bucket for each user** | 18% over 30 s, of which each user's first query is over half | 67 ms |

The guess was that nice 10 gives a tenth of a core. It gave over half of one: a process this short does much of its work before it can lower its priority, and probably ends before the scheduler has made it pay. So the subprocess reports its processor time, and the users who have asked lately divide 6% of the threads. Without their first queries, the hundred took 6.6% of the two cores. A bucket for the whole node would let one user's 5 s query stop all others for 40 s. A node without a job charges nothing.

**What is left.** A user's first query never waits, so a crowd that arrives at once takes up to half of the threads until each has had one. A subprocess that runs out of memory and is run again is charged only for its last run. Jobs that clients submit are jobs, and are ordered by the queue. No wall time of a job was measured, since the machine was busy.

**Tests.** `tests/security/test_https_limits.py`, `https::pacing`.
