# 070: The benchmark of forty users on one archive

Subsystem: Scheduling and sharing a cluster

Kind: measurement

Status: partly superseded by [101](101-two-days-on-one-archive.md), [1981](1981-the-coordinator-asks-the-caches.md)

## The problem

The forty users' benchmark ([014](014-fair-shares.md)) gave each cold request a synthetic variable of its own, and processors were its limit.
So it could not show what contained results, shared scans and the local cache (entries 067 to 069) are for: one archive, behind a store that is the limit.
The target is a p95 of the two-year requests within 1.5 times a cold one's time alone, with a local cache of a quarter of the archive.
**It is missed: 1.77, 2.80 and 2.64 on three seeds, where it was 4.82, 13.29 and 6.92.**

## The benchmark

[bench/README.md](../bench/README.md#a-hundred-users) describes it. The workload was fixed before any feature was measured on it.

| Choice | Why |
|---|---|
| A small S3 server of our own, with one FIFO queue for a capped link | The test server reads a whole folder for each page of a listing ([013](013-reuse.md)), and the proxy would add a copy. Many days must fit on one machine. That pair was not tried. |
| A day to a chunk, on a grid of 30 x 60 | With hourly chunks a request is 17,544 GETs, and HTTP would be the limit. |
| Zipf exponents of 1.5 for variables, 1.2 for years, and 1 for regions and statistics | A guess. A day touches 84 to 105 of the 135 years of variables, and the cache holds 34. |
| The requests of a burst are independent, and the caches start empty | Both are harder than real life. Of 150 two-year requests, 25 to 35 need a year that nobody has read. |
| *First-time* means that some cell of the answer was never asked for | No cache of results can serve these. They are 100 to 115 of the 150. |
| The killed node is never the coordinator | Among 600 nodes it seldom is, and variants must meet the same fault. |

## Results

At 016d07b, on a quiet machine. Sixteen nodes, the store and the clients of each day shared two cores. A cold request took 2.1 to 2.3 s alone, of which the
store needs 1.75. Each cell has seeds 1, 2 and 3, as multiples of that time. All 2,385 answers of the 15 days equalled NumPy's to the bit.

| | All, p50 | All, p95 | First-time, p50 | First-time, p95 | Read from the store, GB |
|---|---|---|---|---|---|
| before this work | 1.80, 1.67, 1.78 | 4.82, 13.29, 6.92 | 1.76, 1.88, 1.84 | 4.87, 14.19, 7.44 | 16.3, 15.5, 15.7 |
| no local cache | 1.00, 1.00, 1.31 | 3.05, 6.46, 3.19 | 1.38, 1.58, 1.56 | 3.48, 7.42, 3.35 | 10.3, 10.9, 12.7 |
| **local cache** | 0.42, 0.46, 0.51 | 1.77, 2.80, 2.64 | 0.63, 0.95, 0.66 | 1.97, 3.23, 2.76 | 4.9, 6.4, 7.2 |
| local cache, no shared scans | 0.43, 0.50, 0.49 | 1.90, 2.64, 2.24 | 0.65, 0.99, 0.73 | 2.42, 2.95, 2.26 | 5.0, 6.5, 7.2 |
| local cache, no shared scans or contained results | 0.59, 0.54, 0.56 | 1.98, 3.53, 2.92 | 0.70, 0.97, 0.79 | 2.03, 3.73, 3.11 | 6.3, 6.7, 7.5 |
| local cache, wide gangs | 0.43, 0.43, 0.51 | 1.54, 1.81, 2.25 | 0.63, 0.88, 0.78 | 1.94, 1.97, 2.42 | 4.9, 6.3, 7.0 |

If nothing were shared, the days would read 17.3, 17.2, 17.2 GB. Reading each year once takes 3.4, 4.2, 4.0.

| | Longest | Unread input, p95 | Longest in flight at the kill | Longer requests, p50 |
|---|---|---|---|---|
| before this work | 12.58, 18.45, 14.70 | 6.91, 8.59, 3.25 | 12.58, 4.45, 14.70 | 1.44, 1.50, 1.64 |
| no local cache | 7.43, 9.04, 5.21 | 4.80, 4.46, 3.40 | 7.43, 4.15, 5.21 | 0.99, 1.26, 1.08 |
| **local cache** | 3.50, 9.11, 4.60 | 3.43, 2.74, 2.78 | 0.12, 2.77, 4.60 | 0.77, 0.58, 0.76 |
| local cache, no shared scans | 3.85, 6.18, 3.53 | 3.63, 3.11, 2.42 | 0.10, 3.39, 3.53 | 0.76, 0.58, 0.74 |
| local cache, no shared scans or contained results | 4.99, 7.43, 5.40 | 3.60, 3.55, 3.22 | 4.99, 3.38, 5.40 | 0.79, 0.69, 0.94 |
| local cache, wide gangs | 4.06, 4.79, 4.01 | 3.39, 2.65, 2.25 | 0.08, 2.83, 4.01 | 0.69, 0.61, 0.70 |

The first row is a build from just before the three features, on a busy machine (2.0 s alone). We also ran 53f8844, but put its three days on the same
two cores. That was a mistake: two did not end in time, and the third (p95 19.26, with 3.05 s alone) was starved of processors. So it is left out.

- The local cache gives most of the gain, and contained results lower the p95 further on all three seeds.
- **With a local cache, shared scans gain nothing that we can see.** The p95 is worse with them on two seeds of three, and the bytes are equal within 2%.
  Each day ran once, so we do not know the noise. Their part without a local cache was not measured apart.
- The time alone of the wide gangs' days was 3 to 9% longer, which flatters that row by as much. We do not know why.

## Two faults that it found

With the local cache as first built, the p95 was 5.2, 6.8 and 3.1 (a debug build on a busy machine). Yet a model with an unlimited cache, no fault and free long
jobs gives 1.0 on all three seeds. So the waits were in the queue. Two small experiments showed where, with a cold request at 2.0 s alone and a cached one at 0.5:

| | As first built, s | Fixed, s |
|---|---|---|
| a cold request beside a 30-year job | 11.9 | 3.6 to 4.6 |
| a cached request behind five cold ones | 6.4 to 6.9 | 0.4 to 0.5 |

**A fetch kept a stale priority.** Priorities are ranks, which shift when a job arrives. A fetch copied its attempt's number when it began, so the long job's
requests tied with the short job's, or beat them. The request window now reads the present number whenever it has room (`remote/window.rs`).

**The queue charged a cached job like a cold one**, so it waited behind jobs that only wait for the store. Admitting eight sub-shuffles to a node
in place of two gave 3.9 s, since priorities still held it back. Now the coordinator remembers the inputs of the short jobs that ended last, up to the caches' size,
and charges a fifth for them (`scheduler/recent_inputs.rs`). A fifth is the ratio measured here. It is a guess at what the caches hold: it does not see what long jobs put
there, and a new coordinator starts without it. Asking the nodes would be exact, but costs a round trip for each job, and was not built.

## What is left

**Priorities act within a node, but the store is shared between nodes.** Nodes outside a short job's gangs go on reading for the long job. And a long job here has gangs
of one node, so a request that waits for one of its years gets a sixteenth of the store: 6 to 9 s in the experiment above. With gangs of all nodes
(`scheduler.member_input_bytes=4MiB`) the cold request took 2.6 s and the p95 fell to 1.54, 1.81 and 2.25. Full-size years on 16 nodes have such gangs. On 600 nodes a gang is about a ninth
of the cluster, which is nearer the default row. So the default stays in the benchmark. The next step is a limit on the store's requests that holds across the cluster, by priority.

## Six quantiles

Six users ask for six quantiles of the same two years, evenly within half a job's time. Sixteen nodes shared two cores here too, which may lengthen the waits.

| Three runs each | Read, times the input | Longest wait, times alone |
|---|---|---|
| 53f8844 | 6.17, 6.18, 6.19 | 5.48, 5.07, 4.86 |
| no local cache (at most 2.1 for both: **missed**) | 2.25, 3.21, 2.32 | 2.35, 3.25, 2.30 |
| local cache, empty at first | 1.43, 1.45, 1.32 | 2.32, 2.12, 1.73 |

## Several statistics in one request

Two synthetic years of 300 x 600 on 16 one-thread nodes with 16 cores. Medians of three, alternating with 53f8844.

| Over the sum of the same statistics apart | Bytes sent: 53f8844 | Now (at most 1.1) | Time: 53f8844 | Now (under 1) |
|---|---|---|---|---|
| p90 and mean | 3.45 | **0.79** | 1.45 | **0.88** |
| p10, p50 and p90 | 1.26 | **0.71** | 0.69 | **0.70** |

## What must be no worse

**Neither is shown.** Both comparisons are with 53f8844, so they include all other changes since then.

A lone cold p90 took 2.30, 2.15 and 2.37 s, against 2.98, 2.10 and 2.15. The median is 7% longer, where 3% is allowed, and the runs overlap. Behind the slow store it took 2.02 s against 2.09.

The old benchmark ran once for each build, at its quick scale. It kills a node at random, and hit the coordinator only in the new build's run, so the tails cannot be compared:

| p50, p95 | Cold, times alone | In flight at the kill | Repeat, s |
|---|---|---|---|
| 53f8844, a member killed | 1.09, 2.15 | 1.78, 1.95 | 0.11, 0.17 |
| 016d07b, the coordinator killed | 0.91, 2.84 | 2.97, 4.20 | 0.11, 1.17 |

None of this entry's runs was on separate machines. The scripts' mode for a running cluster was tried only on one.
