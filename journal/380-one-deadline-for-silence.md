# 380: One deadline for stores that do not answer

Subsystem: Slow, silent and unreachable stores

**How it showed** (b03, g04, e23, g05). A source that fell silent held a client for ten minutes, and a hung mount for ever, where three
minutes are promised. So did a hung mount under DEST while a job was submitted.

**Cause.** Each layer had its own retries: five tries of 30 s, for each of four leaders or gangs. Reads of files had no limit at all.

**Fix.** Nothing new is cancelled, since a read of a file cannot be. Each attempt has a `StoreWatch` on each node, which adds up the time
in which requests were under way and no byte moved, over all retries. Headers are no answer, and a try that stalls halfway still counts.
Heartbeats carry that silence. The coordinator's `SilenceClock` adds it up over nodes and attempts, and fails the job after 110 s of it
without progress. Progress is a commit, or reading, delivering or staging more than ever before. A wait for a turn, for memory or for a core is no
request, and a process's own pause is left out. Looking at a path during a submission times out after 30 s.

Taking the longest of a job's silences was not enough: two attempts took turns at the request window, and each counted half of the time.
Timeouts around whole reads were rejected: they cannot tell a slow read, or a wait for a turn, from a dead one.

**Cost.** A file that takes over 110 s to open, as from tape, now fails a job that has nothing else to do. If other nodes are free, that can
happen from 65 s on ([382](bugs/382-sick-nodes.md)). Each request takes a few uncontended locks more. The protocol's version is raised.

**Tests.** `crates/sim/tests/recovery/silence.rs`; the draw `lasting-fault`, which asserts the three minutes; `watch.rs`; `job/silence.rs`; `test_silence.py`.
