# 069: The local cache of input chunks

Subsystem: Caches and reuse

Status: partly superseded by [1462](1462-regions-from-pieces-in-the-local-cache.md)

## The problem

In production the store is the limit, and forty users read one archive. Only identical requests shared anything, so on a day of skewed
traffic the archive was read six times over. The nodes' disks are together about ten times as fast as the store.
This entry is about the first way to use them: keep input chunks as they are stored. Journal 070 compares it on a day's traffic.

## Where a chunk lives

| Option | |
|---|---|
| A reader keeps what it reads, and a batch goes to the member that has it | Not built. Gangs are narrower than the cluster: on 16 nodes a two-year job gets two gangs of 8, and a 45-year job 16 gangs of one. A year would be found only by the gang that first read it. |
| The same, with a directory and reads from peers | Not built. A cold read would send nothing extra. But each leader must ask every node what it holds, and a chunk that is not held has no fixed place where its uses could be counted. |
| **One home for each chunk, by rendezvous hashing over the whole cluster** | Chosen. It has no state. A lost node costs its own share, and its disk is found again by the id in its folder. A reader that is not the home gets the chunk over a link, and puts it there after a miss. |

Chunks are hashed one by one, and not in runs. So the chunks of one home are a random sample of the year, which is what quantile bounds need.
Where the order of reading is random anyway, each batch is then made of one home's chunks, the homes take turns, and the leader gives a reader its own batches
if they are near the head of the queue. Otherwise the reader steals the first. A p90 of a year in 8,760 chunks, on 4 nodes:

| | Hits from the reader's own disk | Sent, of the input |
|---|---|---|
| No cache | | 0.27 |
| Batches to whoever asks (`local_cache.prefers_holders=false`) | 26% | 0.27 |
| Batches to their homes | 97% | 0.26 |

Means and rechunks keep their inputs in order, since a batch of neighbours overlaps fewer tiles and cells. They get this affinity only where a batch is
one chunk, as a rechunk's is at full size. Otherwise they read from peers, with the same hits. Gangs are not chosen for their caches.

## Which version

The leader already lists every input's version when it starts, and commits only what was read in those versions. So a reader that has hits asks the leader
for theirs, in one call for each round, and uses those that match. That costs the store nothing, and is exactly as strict as an uncached read.
A round without hits does not ask, so a cold job does not wait for the listing. Sending the whole list to each member was rejected: 600 members
would ask the leader for 42 MB at once.

The node that reads the store makes one CRC-64 over the key, the version and the bytes, and the node that uses them verifies it. The home never
looks inside, nothing is synced, and the index is rebuilt from a listing of the folder. A chunk that cannot be decoded is dropped from the cache:
if the store once sent it damaged, it would otherwise fail every later job.

## What to keep

LRU loses everything to one scan. `quick_cache` (S3-FIFO) and `moka` (TinyLFU) decide after they are given a value, so every scanned chunk would cross the
network and be written first. `foyer` has its own threads and files, which the simulation cannot replace. None of the three was tried. The index is LFU with ageing,
with TinyLFU's rule of admission and an exact history in the `lru` crate. A miss says whether the home wants the chunk.

Plain TinyLFU ages by all accesses, so a long scan would age the hot years to nothing, and then evict them. The coordinator knows that a job is long.
Such a job's use counts half, ages nothing, and by itself evicts nothing. On a tie the resident chunk stays. So a full cache of years that were each read once
takes a new year at its second reading.

A repeated job that is larger than the cache used to evict each chunk just before it needed it, since the chunk that it had just read was one use ahead.
Of 92 cached chunks it found 7 to 65 in 18 runs, and once none, which failed a test. So a chunk now stays if one short job read both last, and the newcomer is only that one use ahead.

## What it costs

Development builds, on a busy machine. Two years of zstd behind a store that takes 2 s to serve them, on 16 nodes, median of seven alternating runs:

| No cache | Cold, and filling the cache | Then a p95 | Then a mean |
|---|---|---|---|
| 2.04 s | 2.02 s | 0.37 s | 0.36 s |

**Where the cores are the limit, the cache is not free, and the target of 3% is missed.** One year of 1.6 GB, uncompressed, with source and cache both on a tmpfs,
on 4 nodes, in core-seconds of single runs:

| | No cache | Cold | Again |
|---|---|---|---|
| p90 | 5.4 to 6.8 | 7.9 | 8.1 |
| mean | 3.9 to 4.1 | 8.6 | 6.6 |

No read waits for a write: a copy goes to borrowed memory, or is dropped. A third of the p90's copies were dropped there. But the copies, TLS and the file
system take cores. Writing only while cores are idle was rejected, because on a shared cluster warm jobs keep them busy just while a cold one is limited by the store.

## Failures

A holder moves records through a few buffers of its own, so a disk that hangs holds no job's memory. Each call has a deadline that grows with its bytes,
and a home that misses one is skipped for a while. Files are normally read by the thread that decodes them. To fetch them first, a member borrows
memory, and without it reads the files as before. The cache's own memory, up to a twentieth of the node's, is not available to jobs.

The simulation's first sweep broke the cache's budget in one seed. Two faults had each replaced the same node, and both replacements had been given its
disk. A real folder is locked, and the simulated one now is too. Reading the code for that showed a real fault: one failed removal stopped all writes until a restart.

The promise check's first run with local caches found a fault that has nothing to do with them. Two owners that were cut off missed a cancel. The user deleted DEST,
and with it the abort record, and committed another request there. The owners then staged 18 files, found their slot empty, and left them. An owner that finds
its slot empty now also checks that its claim still exists, which costs one more request for each shard, in the background.
That request moved the simulation's timing, and seed 3164 then showed a false alarm. A job failed because DEST was unreachable, and the next was planned from the
relabelled source and rightly committed. The simulated user now restores the source after any failure if the result has no time coordinate, and the check itself is unchanged.

A second reader found a wrong answer by reading. A file that is overwritten in place has its new version before it has its new bytes. The job that read it then
failed, rightly, but its torn copy stayed in the cache for the next job. A file is now cached only in the version that the leader listed,
so a cold read of files waits for that listing. This narrows the race and does not close it: the listing too can fall within the one `write` call. The job then
commits torn bytes, with or without a cache. `docs/guarantees.md` says so.

## Left open

The scheduler does not know what is cached. A request whose input is all cached still queues for nodes behind jobs that only wait for the store: 6.9 s beside five cold ones, and 0.5 s alone. [Journal 070](070-one-archive.md) fixes that.
