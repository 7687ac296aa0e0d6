# 059: Separating the runtime crate from the shuffle

Subsystem: Code structure, packaging and documents

Status: partly superseded by [763](bugs/763-a-planner-on-a-small-node.md)

## The problem

The shuffle crate was four things: a runtime, a memory manager, the shuffle and its sizing. It had 20 loose files. The cluster
imported its RPC layer and its node ids from it, and held the other halves of the same services: the subprocess's pipe, the RSS
monitor, the compute threads and the scratch folder. Running one subprocess took five files in two crates, under five private names.

## The choice

`gridshift-runtime` has all of these, and knows nothing of arrays. The shuffle is laid out by role. Behaviour was kept.

- **Opening a source left `Host`,** for a trait of its own in `formats`, which a node is given beside its host. Otherwise the runtime
  would depend on every format. A `Scope` that is generic over its host would also have done it, with a type parameter on most of the engine.
- **Calls say whether they wait.** `take` waited on a sub-pool and did not on a pool. Now `reserve` waits, and `try_reserve` and
  `try_borrow` never do.
- **Receipts and the seal kept their names.** The usual ones, *commit message* and *validate*, would give *commit* a second meaning.

## What the review would have removed

| Mechanism | Decision |
|---|---|
| Memory for one subprocess in the headroom (it was called a berth) | **Kept,** as `sandbox/memory.rs`. See below. |
| Crash markers | **Kept.** [045](045-retry-budget.md) already decided so: without them nothing names a poison input on one node, and [034](034-deadly-inputs.md) measured up to 360 s against a promise of 180. |
| Six rules for stragglers, and assigning shards by throughput | Renamed and documented. Replacing them needs runs on many machines. |
| Cache copies that bypass the buffer pool | Already fixed. The same fault was in the leader's bulk listing of versions, up to 30 MiB: it reserved memory and evicted no free buffers for it. Found by reading, and fixed. |

The review would remove the subprocess's share of the headroom by raising the least memory budget from 40 to 256 MiB. That budget
may not pass 112 MiB, and tests run nodes of 40 to 64 MiB. Neither other way works. They were not built again:

- *Reserve every subprocess from the pool.* Attempts may fill the pool for hours, so a submission would wait for a shuffle. A leader
  that checks its source would wait for its own attempt, for ever.
- *Set 16 MiB aside on every node.* [032](032-child-processes.md) tried less than that: a rechunk that runs in 40 MiB then asked for 59.

So the exception of 032 remains too: below 240 MiB, a node whose pool is full can pass its budget by up to one subprocess.
