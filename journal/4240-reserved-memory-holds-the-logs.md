# 4240: Reserved memory holds the readers' logs

Subsystem: Memory and disk budgets

## The problem

Without disks, one node of 16 that was lost late made a 30-year p90 read everything twice, though 0.3 GB had been sent among 8 GiB. A rechunk that fitted the nodes' memory was read twice with no loss. Reading the code showed four causes.

1. An owner reserved its worst case as a file in memory, and then borrowed more for its runs. So the pool was full while most pages were untouched.
2. A log that once lacked room kept nothing more.
3. If the survivors had no room for the lost shards, those waited for the next pass, and the leader then forgot who had delivered what. **So a complete log was of no use.** The review had not seen this one.
4. Nobody wrote blocks for the shards that had no owner in the first pass.

## Options

| Option | |
|---|---|
| Each ownership lends to the logs from its own reservation | Lends nothing of the minimum reservations, and a loan must move when the ownership ends. Not built. |
| Shrink a reservation as bounds tighten | The worst case of the rest exceeds a p90's limit until about 70% are read (calculated). With cause 3 mended, a shard that waits costs time and no reads. Not built. A shard's memory now comes free when it is staged, and not with its ownership. |
| Admit shards by their packed size | Work that has begun could then fail to end ([1403](1403-quantiles-without-a-disk.md)). |
| **Cached buffers** | Chosen. The buffer pool already counts the buffers that exist, and lends the rest to its free list. Now it also lends to the logs, and evicts within the call that needs the memory. |

- A segment becomes a cached buffer only when scratch has no room and its blocks are delivered. So eviction never costs a job without faults a read that it would not have made anyway.
- Delivered blocks are evicted first, then those of waiting shards, and feedback last. Within each the oldest go first, which for a quantile are the largest.
- The routing table names the waiting shards. That replaces the readers' guess at when a pass begins.
- The file in memory is gone. Runs come straight from the shard's reservation, which saves a copy and a checksum.

## Measured

`bench.scale.reads_and_writes`, alternately, on a very busy machine. The figures are reads of the input.

| Case | Before | After | Target |
|---|---|---|---|
| A rechunk of 1.6 GB on 8 nodes of 256 MiB | 2.00, 2.00, 2.00 | 1.00, 1.00, 1.00 | 1.0 |
| A 30-year p90, one of 16 lost at 70% | 2.01, 2.00, 2.02 | 1.04, 1.06, 1.07 | 1.1 |
| The same, a quarter lost at 80% | 2.00, 1.99, 2.00 | 1.23, 1.29, 1.17 | 1.3 |
| The main job, a quarter lost at 92% (one run) | 1.50 | 1.16 | 1.3 |

In two more runs of the old build the job ended before the kill. The first figures of its second and third rows are from an earlier run. The parts of the change were not built apart, and its processor time was not measured.

## What failed

- **The first build read 1.19 and 1.23 for one lost node.** I blamed eviction by large finishing workspaces. In fact two readers with small shards had failed to reserve their index for a moment, had not logged one feedback message, and so kept no filtered block after it. The index now grows ahead of need, and feedback displaces the oldest block.
- **Runs need up to an eighth more than the file did,** and that took the slack in which a small job used to start beside one of several passes. A test caught it. Such jobs now leave that slack again, so each of their passes holds up to a fifth less than in 0.8.0 ([4330](4330-testing-lent-memory.md)).
- **Daily chunks are still read twice** on two nodes of 96 MiB. With 365 draws, bounds that miss once in 1e10 enclose 11% of the values, which is no less than the top k. Twice that is the least that an owner can work in, and the nodes have 12%. No log helps, since the unfiltered blocks of the second pass are larger than the memory.

On the way: an entry was queued for every owner with a shard between its first and its last. With two shards an owner, each reader loaded about a thousand such parcels in a job without any loss, and sent nothing of them. New entries now go only to the owners of their shards. I did not time that.
