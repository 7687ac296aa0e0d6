# 1340: Checkpoints: progress survives a restart, and a leaving node hands over

Subsystem: Lost nodes, stragglers and coordinators

## The problem

Nothing of a sub-shuffle outlived its nodes. A quantile or a mean of the whole archive is one sub-shuffle, so a job that is longer than a batch allocation never ended, and never failed.
With 16 nodes stopped every 14 s, a p90 of 18 s kept no progress at all. One node of 16 that got SIGTERM late cost 2.0 times the reads.

## Choices

**Where they lie.**

| Option | |
|---|---|
| CLUSTER | Trusted and private. But `gridshift run` without a cluster deletes its CLUSTER, a script may make one for each allocation, and it often lies in a small home folder. |
| DEST, with a checksum | Found by any later job, and charged to the user's quota. But a token's holder owns their bucket. They could forge a checkpoint into the result cache, and read the cells that a precomputing attempt holds for others. |
| Both, by who asks | Two ways to find, sweep and account for them. |
| **DEST, with AES-GCM** | One place. The tag is the checksum, and the key is a hash of the format, the claim and the task. For a token's holder it also takes a secret of the job. |

The operator's key has no secret, since there is no place for one that outlasts a cluster. Those checkpoints are protected by a folder of mode 0700, or by the bucket's policy.

**How a stale one is found.** The first design compared each tile's sum of version hashes with the inputs that it had, so that a change to an unread chunk cost nothing.
It is unsound. A long batch sends its partial sum in its last block. If that block has arrived and an earlier one has not, the sum covers inputs that the tile's hashes do not.
One of those could change, be read again for the earlier block, and pass the seal beside a mean of its old values.
So an index names the digest of *all* the inputs' listed versions, and any change discards it. An append that rewrites the last chunk therefore costs the whole checkpoint.
A recent file can change under one listed version. The seal sees that, and a resumed attempt then removes the checkpoints and starts again, where another would fail the job.

**How a new owner finds its checkpoint.** If each of 600 owners read each index, that would be 360,000 requests. The leader reads them once, and owners ask it.
Its state machine knows nothing of checkpoints: a restored shard lacks fewer batches, and a staged one sends its receipt. In a quiet job nobody asks, and DEST is not listed until the job closes.

**Files.** A multipart upload for each owner would leave invisible parts behind every kill. So a checkpoint is plain files of up to 32 MiB, and then an index.
A tile can be larger than the memory for a file, and its lock cannot be held across an upload. So a leaving owner pauses, and any owner compares the tile's state each time that it takes the lock again.

**Stopping together.** Every input overlaps every tile, so a batch that any owner lacks is read again. Leaving members therefore ask for no batches and offer no space,
and save once all of them have delivered what they have in hand. With prefetching that can be a quarter of a short job.

| They stop waiting | Reads |
|---|---|
| after 4 s | p90, on an overloaded machine: 1.5 in one run, and 1.6 and unfinished in another |
| when no batch has ended for 4 s | a simulated mean: 1.17, since all its long batches took longer than that |
| **when no byte has moved for 4 s,** or after half of the notice | see below |

**A rechunk's spill.** Reopening spill on a disk that comes back would be a second mechanism. Instead the rule is the same for every exchange: blocks are saved if there is time for them.
A large rechunk keeps only its staged shards.

**SIGTERM to the client.** Slurm signals `gridshift run` together with its nodes. It used to cancel, which would delete the checkpoints. It now cancels only if some node is still not leaving two seconds later.

## Three mistakes

- Periodic checkpoints began after two minutes, assumed 200 MB/s for *each node*, and paused the owner. On 255 machines a quiet full-size p90, 90% done, began to write 230 GB into a store of 24 GB.
  The lease could not be renewed, and the job never ended. Now the first comes after ten minutes, and assumes 1 GB/s for the gang. It takes no lock or memory that frames wait for.
  A save that fails or falls behind removes its files and is the last, and a full store removes all checkpoints. The price: a gang that holds terabytes saves only when it leaves.
- A member whose shards were all finished, and not yet staged, had no blocks to save and did not wait for its receipts. A mean that was stopped just then was read 2.0 times.
- A tile's saved state included its schedule of feedback. After a failed proof it brought that into an ownership without feedback, and failed again for ever (seeds 403 and 777).

## Measured

16 nodes, a store that serves the input in 18 s, and SIGTERM to all every 14 s. Bytes are counted at the store. Single runs of a development build, on a shared machine. Each result had the bytes of a quiet run.

| | Before | After |
|---|---|---|
| p90 | never ends | 1.00 times the reads. The nodes took 7 s to leave, and saved 47 MB in all, for 3 GB decoded. |
| mean | not run | 1.07, on an overloaded machine |
| One of 16 stopped at 85%, where the cores are the limit (by `bytes_read`) | 2.0 | 1.00 |

The cost of periodic checkpoints is bounded by their rule, and was not measured.
