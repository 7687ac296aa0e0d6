# 013: The result cache

Subsystem: Caches and reuse

## The problem

Forty users ask for the same few years. In the benchmark's day (`bench/workload.py`) 100 popular requests hold only 23.5
requests' worth of different years. A repeat should take under a second and read no input chunk. But a stale or forged answer is
worse than a slow one, and a job that nobody repeats must not pay.

Only the choice was built (1dde2c7). The other options were weighed by reasoning.

## Where a copy comes from

| Option | Why not |
|---|---|
| The first job's DEST, checked against its manifest | Its owner can rewrite both. |
| The leader reads the staged files back into the cache | Staging lies in DEST too, and XXH3 stops accidents, not people. |
| A hard link or a server-side copy out of the cache | A link lets a user edit the cache, and neither is checked on the way. |
| **Owners write each file twice, from the memory that it was made in** | Chosen. The leader adds an entry from its own sealed receipts. |

The key is SHA-256 of `Task::recipe`, which must name every field of a task to compile. It leaves out the files' names, so 2020 has
one key in 2019..2020 and in 2020..2021. The inputs' versions are in the entry and not in the key: the coordinator then needs
nothing per chunk to see that two jobs overlap, and a new result replaces a stale one.

## Who looks

The first idea was that every leader looks in the cache before it shuffles. But a leader comes with a gang, so a hit would wait
for admission like any shuffle, and every cold sub-shuffle would pay for a look. So the coordinator keeps a list of what it believes
is there (`shelf.rs`), and starts a *copy*: an attempt with one node, no members and no turn at the cores. If the belief was wrong,
the copy says so and the sub-shuffle is queued as usual. The same list keeps the limit, by making room before a result is written.

A job whose sub-shuffle is running for another *follows* it, and lends it its place in line. Nothing is handed over when that
attempt ends. The follower just asks again, and finds the result in the cache, another maker, or that it must compute it itself.
So a cancel, a failure and a lost cache need no code.

## What it costs

On a machine with other work on it (load average over 150 on 32 cores), six one-thread nodes on 8 of its cores, two years of
300 x 300, at 54be8ba. Twelve runs of each, alternating; median and range:

| | wall, s | CPU, s |
|---|---|---|
| cold, and kept | 2.40 (2.21-3.19) | 9.34 (8.83-10.79) |
| `--no-reuse` | 2.44 (2.02-3.49) | 9.37 (8.41-11.09) |

Cache writes are not synced, and run beside the staging. A repeat took 0.06 s on the idle cluster and 0.14 s beside a 45-year job
(medians of 8, the whole command, at 1dde2c7).

## A repeat on S3

On VMs a repeat took 1.4 s, and we blamed the one node that copies a year. A proxy that counted showed six requests for each file.
Only three were needed: the read from the cache, the staging, and the copy to the Zarr key.

| For each file | Now (cafacf2) |
|---|---|
| A look at the slot, in case the write came late | One look, after the last write (`slot.rs`) |
| Deleting the staged file | One request for a thousand |
| Seeing, at the job's end, that it has arrived | A listing (`sighting.rs`) |

The same listings give the inputs' versions, which every cold job also asks for twice. They prove no absence, so whatever they do not
show is asked for by name, as is everything where listing is refused.

| A repeat of two years | Before (080f9c2) | After |
|---|---|---|
| 304 result files: requests | 1,908 | 989 |
| with 200 ms added to each request, s | 10.35 | 7.87 |
| with 15 ms added, s | 1.29 | 1.10 |
| 8 result files, 17,544 input chunks on S3: requests | 17,688 | 154 (93d8956) |
| the same, with nothing added, s | 2.04 | 1.81 |

Delays were added by a Python proxy, which has a cost of its own. The last row hardly moved because the test server lists slowly.
Some 38 round trips are left, and most belong to any job: 3 to find the coordinator, 12 to claim DEST and record the job, 8 to end it.

**The larger cause was the processor.** On an idle cluster a repeat took 0.3 s even before. On a busy one each of those steps waited
behind threads that read and pack. Those now run at a lower priority (`drudges.rs`, de1abc3). Sixteen repeats beside a 45-year job,
16 nodes on 6 or 8 cores of a busy machine, median and slowest:

| | Idle | Busy | Busy, with the lower priority |
|---|---|---|---|
| files, s | 0.09 | 0.77, 1.08 | 0.39, 0.65 |
| a local S3 server with two cores of its own, s | 0.28 | 1.19, 1.80 | 0.69, 0.97 |

A job alone loses nothing by it. Medians of seven alternating runs, without and with: 3.83 and 3.92 s on 16 nodes, 2.75 and 2.76 s on
four, 2.62 and 2.63 s on one.

## The round trips again

A proxy in Go, which costs less than the one in Python, added 15 ms to each request and noted when it came. Of a repeat's 0.9 s,
0.3 s go on taking the job in, 0.4 s on the 304 files, and 0.17 s on ending it. Since 813cee3 the policy and an earlier ending are looked up
together, an ending that was just written is not read back, twice as many files are in flight, and small ones are checksummed without waiting
for a thread of low priority. Sixteen nodes on five cores and the server on three, on a busy machine; fifteen repeats, median and slowest:

| | Before (970b1e9), s | After, s |
|---|---|---|
| on an idle cluster | 0.99, 1.05 | 0.94, 0.96 |
| beside a long job | 2.04, 2.62 | 1.76, 1.98 |

So with both the delay and a long job on crowded cores, **a repeat misses its second**. Leaving the staged metadata for the job's end to
sweep would save one more trip, but the commit's tests rightly insist that a claim leaves nothing behind. Most of the other trips each wait
for the one before because the commit's safety rests on that order.

## A repeat whose input is on S3

The test server was only half of the reason for those 1.8 s. A leader asked for 1,024 versions at a time, so two pages were in flight, nine
times over. And hours 1,000 to 1,754 sort among hours 10,000 to 17,543, so a page shows only 91 of them, and those pages came one after another.

Since a38c212 a leader borrows memory to list a whole year at once. A page that ends early tells how thinly the rest lies, and the rest is
then listed side by side. A year takes at most three rounds of pages. Planning also reads its coordinates together.

Two years, 17,544 chunks, with DEST and CLUSTER on files. Four nodes and the server shared 16 cores of a machine with some other work on it
(load average 16 to 21 on 32 cores). Medians of seven, alternating:

| The archive holds | Added to each request | Before (970b1e9), s | After, s (slowest) | Pages | Chunks asked for by name | Server's CPU, s |
|---|---|---|---|---|---|---|
| two years | nothing | 1.50 | 0.44 (0.61) | | | 3.5, 2.4 |
| | 15 ms | 2.11 | 0.71 (0.74) | 45, 31 | 829, 26 | 3.8, 2.8 |
| ten years | nothing | 2.11 | 0.88 (1.15) | | | 5.8, 3.4 |
| | 15 ms | 1.87 | 0.54 (1.07) | 34, 21 | 0, 10 | 5.4, 3.1 |

The last two rows show how much the other work mattered. At a load average of 120 to 210 the four went from 3.7 to 4.1 s to 1.6 to 1.8 s.
Most of what is left is the server's, which reads a whole folder for each page.

## What this does not cover

- A result is kept only if it is under 16 MiB or a sixteenth of its input, and under a quarter of the cache. So two equal rechunks of
  any size are both computed.
- One node copies a whole sub-shuffle. At full size that is 3 GB a year, which will not pass through one node in five seconds.
- Requests that differ in their quantile or region do not share their reads, even when they run together.
- Appending to an archive changes its metadata, and so every key. The operator's jobs and those of token holders do not share,
  since only the operator's follow links.
