# 727: A job fails minutes after the last crash on a poison chunk

Subsystem: Lost nodes, stragglers and coordinators

Status: superseded by [1361](../1361-decoding-in-a-child-process.md)

**How it showed.** Seed 31401566 on shared stores passes since [752](752-a-poison-chunk-late-in-a-slow-read.md). But its job fails 420 s after the last of eight crashes, and guarantee 11 allows only the time that the crashes take.
The limit on time without progress does not measure that.

**Cause.** One batch takes minutes there, and the leader names the chunk only when its inventory has ended.

**Still open.** No fix was tried. The job ends, names the right chunk, and commits nothing wrong.

**The rest of 752 stands.** Without its allowance seed 31700799 is stopped, though its job keeps the guarantee.

**Test.** `a_poison_chunk_among_slow_batches_fails_its_job_soon_after_the_last_crash` is expected to fail.
