# 382: One node with a silent store or a hung disk held up a job

Subsystem: Slow, silent and unreachable stores

**How it showed.** A job of seconds waited for many minutes, or for ever, if one node got no answer from the store (b08, g05), if its
scratch disk hung (b12), or if nothing could reach three leaders in a row (g16).

**Cause.** Such a node goes on sending heartbeats. The rule for stragglers needs other members to compare with, and a small sub-shuffle has
none. From its third leader on, an attempt's leader never resigned, even if nobody reported to it.

**Fix.**

- A node with 35 s of [silence](../380-one-deadline-for-silence.md) is taken off the job, if another node fits and is not silent. It gets none of
  that job's work for ten minutes. The patience is 65 s if most of a gang is silent, or if the job has moved work before. So a store that is merely
  slow costs one move at most, and a node that has no substitute is left to wait.
- A scratch disk on which nothing ends for 40 s is quarantined until something does, and the members that may be using it report an error.
- A leader that hears no member at all always resigns.

**Cost.** The shards of a node that is taken off a job are read again, and each job finds out by itself. Three nodes that fall silent one after
another, with no progress between, fail the job. The protocol's version is raised.

**Tests.** `crates/sim/tests/recovery/silence.rs`, and the draw `lasting-fault`.
