# 2000: Questions answered from memory: the buffer pool, weights, and the limit for buckets

Subsystem: The Python client and the command line

Amends [journal 1520](1520-small-questions-from-memory.md). The local runs are on 0.9 GB and eight cores of their own, in an overloaded machine, without link-time optimisation.
[Journal 2003](2003-what-the-sweep-still-misses.md) has the whole sweep.

## The problem

I timed each phase of a `compute`, and found three costs that have nothing to do with the request.

1. **Python waited for the engine to die.** An engine that holds over 256 MiB is ended after its answer. Freeing its small pages took 0.07 to 0.27 s, up to two fifths of the call.
2. **Every block was a zeroed allocation of small pages.** A percentile spent as long in the kernel as in its own code.
3. **Weights counted as an object store.** They are attachments, which lie in a store in memory. So `regions`, `regrid` and `interp` of over 256 MiB ran as jobs.

## Options for the pages

| Seconds, single runs | `p90` | `ser_p90` | `ser_daily` | `tx90p` | `mean` |
|---|---|---|---|---|---|
| Before | 0.60 | 0.68 | 0.64 | 1.78 | 0.13 |
| glibc's `hugetlb=1` | 0.57 | 0.64 | 0.71 | 1.32 | 0.13 |
| That, and `top_pad` of 64 MiB | 0.36 | 0.33 | 0.58 | 1.23 | 0.33 |
| `hugetlb=1`, and a node's buffer pool | 0.39 | 0.38 | 0.34 | 1.18 | 0.14 |
| Of that, the wait for the engine's end | 0.12 | 0.07 | 0.03 | 0.03 | 0 |

I expected `hugetlb` to be enough. It misses the threads' heaps, which grow in small steps. `top_pad` mends that, but every thread's 64 MiB then count against the limit on reading metadata, and even a mean ends its engine.
So blocks and chunks come from the buffer pool. A pool of up to 128 MiB is kept for the next question. A thread now does the waiting.

With the weights in memory, `regions` went from 0.58 to 0.26 s.

## Buckets

The limit of 256 MiB was a guess. A job lists its inputs before each commit and again at its end, and a question only once. Monthly means of 8,760 objects, alternately:

| Seconds | As a job | From memory, 64 requests in flight | From memory, up to 512 |
|---|---|---|---|
| A local server | 2.23, 2.17, 2.13 | 1.12, 1.27, 1.11 | 1.13, 0.90, 0.96 |
| The same, 60 ms away | 7.87, 7.95, 8.03 | 11.38, 11.40, 11.33 | 4.37, 4.27, 4.19 |

The last column was timed later, by itself. The middle one is why a near server is not enough to test with: a question had the default window of one core. The limit is now 128 MiB for each thread, which is sixteen waits for a round.
Large objects, which are one to a round, and real S3 were not measured.
