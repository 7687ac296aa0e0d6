# 088: Why shared scans were deleted

Subsystem: Caches and reuse

## The problem

Shared scans ([068](068-shared-scans.md)) were 2,000 lines and 14 settings. They gave a sub-shuffle two more states (held back, merged), and gave the scheduler attempts
that belonged to no job. Behind a local cache, [070](070-one-archive.md) saw no gain from them, on one run of each day. Every new kind of task would have had to learn
`Task::union` and the hull. **The last commit that has them is 0f560a5.**

## Measured

`crates/sim/examples/sharing.rs`, in simulated time: six nodes behind one saturated store, with every answer checked. *Six quantiles* arrive evenly within half a job's
time. A *day* is 40 requests in bursts, over eight sources, six statistics and four regions, and would keep the store 70% busy if nothing were shared. The local caches hold
a quarter of the sources. Each cell is the median of 12 seeds and their range. Waits are over a cold request's time alone, and reads are in cold requests.

| Shared scans | Local cache | Declared | Six quantiles: longest wait | Read | Day: p95 | Read |
|---|---|---|---|---|---|---|
| on | | | 2.07 | 2.2 | 4.36 (2.77 to 5.56) | 22.3 |
| off | | | 5.39 | 6.0 | 4.97 (2.67 to 9.09) | 24.2 |
| on | yes | | 2.06 | 2.2 | 3.32 (1.89 to 5.33) | 15.9 |
| off | yes | | 3.78 (3.75 to 4.44) | 4.0 | 3.80 (1.89 to 5.86) | 15.9 |
| *Later, with the store scheduled too:* | | | | | | |
| deleted | | | 5.84 (5.37 to 6.05) | 6.5 | 5.56 (2.76 to 10.33) | 26.1 |
| deleted | yes | | 4.42 (3.91 to 4.92) | 4.7 | 4.21 (2.13 to 8.96) | 17.9 |
| deleted | | yes | **0.99** | 1.0 | **1.50** (0.99 to 3.63) | 8.0 |
| deleted | yes | yes | 1.01 (1.00 to 1.22) | 1.0 | 1.55 (1.01 to 3.71) | 8.0 |

The first four rows were run just before the deletion. The last four are from after [089](089-precomputed-statistics.md), so they include other changes. The undeclared ones among
them read and wait about a tenth more than before, and we do not know why. This model of a store ignores the request window, so it shows little of what scheduling the store gains. No build had both shared scans and declarations. On a declared archive they would have had nothing
to merge, but for unusual statistics and months.

## The choice

- On a day of mixed traffic their gain is within the seeds' spread, though the medians favour them by 12%.
- For six quantiles at once their gain is real, even with a local cache. Here a second job begins before the first has filled the cache. On 16 real machines the local cache alone
  had read the input once, and waited 1.5 to 1.7 times against 1.2 with both.
- Precomputing does twice as well as they did, and is a job's own attempt, which the others wait for as for any result.

So they go. We decided that before the last rows were measured, since other work was waiting on it.

**What is lost.** On an undeclared archive without a local cache, six different statistics asked at once read the input six times and not twice, and the last waits 5.4 to 5.8 times
as long as alone, not 2.1. The same holds on a declared archive for what cannot be precomputed, such as six unusual quantiles.

## The tests

`sim/tests/precompute.rs` takes over each fault test of `shared_scans.rs`, with the same faults and limits, on a declared source. Its grid is four times as large, since otherwise
reading ended before the later faults. The limit on the reads of six quantiles is 1.1.

The limit of 2.1 on their wait is asserted where it holds. Elsewhere it is an expected failure with a ceiling, which also fails once the limit is met.
These are the worst of 16 runs, with 4 MiB of spare memory on each node.

| Source | Longest wait | The test |
|---|---|---|
| Declared, saturated store | | asserts 2.1 |
| Declared, busy cores | 2.38 | expected failure. With 8 MiB it asserts 2.1. Shared scans missed it too. |
| Undeclared, local cache, tasks of 1 ms | 1.19 | asserts 2.1 |
| Undeclared, local cache, tasks of 20 ms | 3.72 | expected failure |
| Undeclared, no local cache | 5.98 | expected failure |

We first wrote that the limit holds on busy cores. That was after the tests' spare memory had been doubled, and an independent reading noticed it.

**Why the local cache gives 3.8 to 4.4 above, and 1.5 to 1.7 on real machines.** It is mainly the simulation's costs. A write to the cache is a blocking task, and
any task took 20 ms on average, as long as the store takes for a chunk. So the caches did not fill: a second job, long after the first, still read 36 to 56% of its input
from the store. With tasks of 1 ms and nothing else changed, it read 0 to 5%, and six quantiles read their input 1.0 to 1.1 times. The engine's part is that it does not coalesce
concurrent misses. Where the caches' disks cannot keep up with the store, each job reads for itself, and more memory, which lets more of them run at once, makes it worse (4.6 to 5.4 with 400 MiB).
