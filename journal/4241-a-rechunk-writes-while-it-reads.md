# 4241: A rechunk writes one year while it reads the next

Subsystem: The shuffle, and its speed

**Problem.** Four years from S3 to S3, with a link of 40 MB/s each way, took 40 s on nodes of 128 MiB and 33 s on nodes of 1 GiB. Reading takes 19.3 s and writing 16.2 s. The last year cannot be written before it is read, so 23.4 s, or 1.21 times the reading, is the floor.

The bytes on each link in each second showed two different causes.

| Nodes | Cause | Change | Single runs, before and after |
|---|---|---|---|
| 128 MiB | An attempt's minimum was 43 of 91 MiB, so a second never fitted. | A task that writes much is sized for a third of the memory, if it then sends alike. It borrows the rest. | 40.4 s; 28.1 and 29.6 s |
| 1 GiB | Readers took all batches of a year at once, which opened the gate for the next year. Both then shared the store, and ended together. | Such a task keeps the gate on a node until that node has read its own batches. | 32.7 s; 27.1 s |

An attempt that only writes now also counts as half a load, so that the next but one is ready in time where writing is slower than reading. The runs above lack that change, and the benchmark writes faster than it reads, so its gain is only calculated.

**That first gain on 1 GiB was luck.** Three alternating pairs gave 34.3, 34.1 and 35.5 s before, and 33.9, 38.0 and 29.2 s after. In the slow runs that I traced, both years still ended together. I infer that the second year had sent all its requests before the first counted as reading. So a task that writes much now counts as reading for a moment before it gets its routes.

| With all changes, one run each | Time | Over the reading | Before |
|---|---|---|---|
| 128 MiB | 26.6 s | 1.38 | 2.05 |
| 1 GiB | 28.5 s | 1.48 | 1.78, 1.77, 1.85 |

One run does not show that the race is gone.

**Not built.** The review proposed to release the reader's memory once reading ends. A lost owner needs it back, and the next year, which has it by then, waits at the gate for this one. Sharing the reader's memory between a job's attempts deadlocks in the same way.

**The target of 1.25 is missed.** The machine had a load of about 120, and the new build was not optimised.

- About 3 s go to the job's start, the last commit and the close, whose requests queue behind the uploads.
- On 128 MiB the third year waited 2.7 s, half of it for memory that the second had borrowed for its uploads.
- Gangs on different nodes are not staggered, so a job with no more years than gangs still reads and writes in turn.
