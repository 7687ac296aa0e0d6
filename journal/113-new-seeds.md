# 113: 21,000 new seeds: a deadlock, and a time limit that was too short

Subsystem: Tests, simulation and outside checks

Kind: measurement

The simulation ran 21,000 seeds from 1,000,000 on, of all eight kinds, on 16 VMs of eight cores at 90587fa2. The tests' own seeds had passed.

## Jobs that had not ended

45 of about 11,000 seeds of the usual kind passed their time limit. Our first guess was the new pruning, which adds tasks. But 17 of the first 24 also failed before it, at d48cbbdb.
With eight times the limit, 44 ended with the right answer. Those seeds draw their settings at random: mostly one or five inputs to a batch, on a few cores that take up to 200 ms a task.
The limit allows for one pass over such batches, and they need several. We left the limit as it is, so a long sweep still reports about one such seed in 250.

## A deadlock

The 45th, seed 1250404, never ended. Two attempts held their minimum memory on all eight nodes, and left neither any room for a shard.

Admission should prevent that. But since 1e762a7b it had ignored an attempt that is committing, so that the next year could start sooner ([112](112-eight-cores.md)).
A leader that gives up reports the same state, and its attempt then goes on under a new leader.

| Fix | |
|---|---|
| Tell giving up from committing | A leader can also die while it commits. |
| Count a committing attempt in full again | It gives up the overlap that 112 gained. |
| Count its minimum memory, but not its shards (9f22f85a) | That too held back a year whose shards need no memory. |
| **Count its minimum memory only against shards that need memory** | Chosen. The later attempt then always has room for its shards, so it ends and frees the space. |

A limit that often fails for a harmless reason hides the one failure that matters. Each of the 45 had to be run again to find it.

## Dependent stages and takeovers

Seven more seeds broke other promises. None committed a wrong result, and six are fixed and kept as tests.

- A middle stage could commit an intermediate output that mixed two versions of the source. Only the last stage noticed. Now every dependent stage checks.
- Intermediate files stayed if DEST could not be listed at the end. The job now fails, and a resume removes them.
- A paused former coordinator fenced off a newer job. It now confirms its lease first, which narrows that race and does not close it.
- Two jobs failed for lack of a large node. One timer ran while its job waited for another. The other refusal was right, and the checker did not know its wording.
- Seed 1150932 is open. A job was refused while its only large nodes were paused or unreachable, which the checker should probably excuse.

## The promise check afterwards

At a9a4f2d5, on 16 VMs with forty users: three partitions, a pause, two destroyed machines, and three power losses, one of them on every node. All 41 checks held for 760 jobs.
A first run was void, because the clients' one machine used up its 16,384 ports. The second allowed ports to be reused, with the same seed and faults.
The first showed one thing all the same: a `status` that cannot reach the store prints `"state": "failed"`, with no job id, while its job goes on.
