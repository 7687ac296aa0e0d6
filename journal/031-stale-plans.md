# 031: Noticing that a source's metadata changed after its job was planned

Subsystem: Plans and the planner

**The problem.** To keep the coordinator within its memory, a job is planned once and its record holds the plan
([025](025-coordinator-memory.md)). Until then a successor planned again and compared, which happened to notice a source
that had been rewritten. A review found that one that was packed anew while the cluster was down was now committed with
the old scale. A job that waited in the queue had always had that gap: chunks' versions are watched only from the moment
that they are read.

| Option | What it misses, or costs |
|---|---|
| Plan again at every takeover | The memory that 025 saved. Nothing for a job that only waits. |
| Compare the versions of all metadata | Every append fails every running job, and archives grow daily. |
| Compare what the variable's metadata means (9c6ea0f) | A second review: a shorter shape, metadata that does not parse, and labels that shift all passed. |
| Read all labels again | 3 MB for each sub-shuffle, in memory that no node has reserved. |
| Premises, with a hash of each coordinate's first 4 KiB as stored (2a284b7) | Labels that change further on gave a wrong answer. An append failed the job if coordinates were gzipped, the first chunk of times was partly filled, or metadata passed 64 KiB. |
| Decode labels in the leader, with the readers' decoder | Not built. Every member's floor would grow by a coordinate's chunk, and that decoder reads neither text nor metadata. |
| **Premises, read again in a child process** (13e911e) | A process for each sub-shuffle that commits after an append. |

A premise is what the plan took for granted about one array: the meaning of its metadata and its least shape. For a
coordinate it is also up to 64 *stretches*, each with a hash of its decoded labels and one of its chunks' versions. A task
carries only the stretches that it overlaps. While the owners stage, the leader looks up the versions, and that is all if
none has changed. Otherwise a child reads the labels as planning did, within the node's budget ([032](032-child-processes.md)).
What cannot be read is looked at once more, and then fails the job.

**Wrong guess:** that the first labels would do. xarray counts time from the first step, so an archive that is given
earlier years stores the very same numbers, and only its `units` differ.

**The cache.** Its key had the first labels, and a copy checked nothing. That left the same hole: a job planned before a
shift could copy what a later one had made of the same indices. Now a copy checks its premises, after its inputs' versions,
and the key has none. An entry is a function of its key and its inputs' bytes, so it cannot be wrong for a job whose premises hold.

**Chunks that are repacked before their metadata** cannot be noticed in principle. A job that is submitted halfway through
sees a valid archive at rest, and xarray reads the same wrong values from it. We weighed failing on any input that is newer than the
plan. That helps only the jobs that were accepted before the rewrite began, needs the store's clock or 394,488 versions in a
plan, and fails every job that waits while an hour is corrected. [guarantees.md](../docs/guarantees.md#a-source-that-changes)
states the case. The packing is part of the cache's key, so such a result is not served once the metadata has followed.

**The price**, at a load average of 20 on 32 cores, before and after in turn. A repeat of two years from files: 0.074 and 0.075 s,
medians of 31. A cold two of 45 synthetic years, whose planning now hashes all labels: 0.174 s both, medians of 21.
On S3 a copy takes one round trip more.

**Later: the other coordinates.** Auxiliary coordinates and bounds had no premise at first, so a result could hold new values
under an old `lat(y, x)`. Now whatever is copied into a result is noted as it is read, only within the selection, in stretches
along its first axis. A resume had always compared their stored values, but not their `units`; those are now part of the request's hash.
And a rectilinear grid lists its chunks, so an append changed its meaning and failed the job. Only the chunks within the
planned shape count now.
