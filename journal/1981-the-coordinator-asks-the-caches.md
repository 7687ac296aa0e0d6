# 1981: The coordinator asks the caches what they hold, and no longer guesses

Subsystem: Scheduling and sharing a cluster

Supersedes the guess of [070](070-one-archive.md) and its repairs in [1821](1821-the-order-of-a-burst.md).

**Problem.** The queue charges a fifth for cached input. It knew what was cached from a model of its own, a segmented LRU, which 1821 had already mended twice.
On seed 51 a request with 73% of its chunks cached still stood 5.5 times a cold request's time in the queue. A new coordinator started with an empty model, and [1980](1980-a-denser-local-cache.md) made its sizes wrong.

| Option | |
|---|---|
| Mend the model again | It would still end with its coordinator. |
| Heartbeats carry a sample of each node's keys | Not built. The coordinator would have to hash every chunk of a year, to find the sampled ones. |
| **Ask the homes for 24 chunks of each waiting input** | Chosen. The model and its rules are gone. |

New inputs are asked for at once. The others are asked for again after a sub-shuffle has ended or a cache has come or gone, but no sooner than 0.1 s, or ten times the last survey's duration.
One survey is open at a time, with at most 48 inputs. It counts as no use of a chunk, and a home that does not answer holds nothing.

A NetCDF chunk's key depends on how it is decoded, which the coordinator does not know. So that now changes only the key's second half, and a survey matches the first.

**Gain.** That request then waited 0.95 in all, although the denser cache alone had done as much. The day's p95 did not improve (4.67 without it, 4.98 with it; single runs), since cold requests decide that.
It stays because it is right after a failover, which a simulation now tests. It has not run on more than 16 nodes.
