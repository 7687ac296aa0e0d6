# 106: Waiting jobs share one read, through precomputed statistics

Subsystem: Caches and reuse

## The problem

Deleting shared scans ([088](088-shared-scans-go.md)) cost one case dearly. Six users who asked for six quantiles of the same years, on a cluster with no declaration and no
local cache, read the input six times, and the last waited 5.3 times as long as alone, where it had been 1.9. Two tests held that as an expected failure, under a ceiling.
An unrelated gain of 0.2% in the job alone then took both over their ceilings, which is how we came back to it.

## Options

| | |
|---|---|
| Raise the ceilings | That only records the loss. |
| Bring shared scans back | 2,000 lines, two more states for a sub-shuffle, and attempts that belong to no job. |
| Let the local cache coalesce concurrent misses | It does nothing without a local cache. |
| **Precompute what the waiting jobs want** | Chosen, and the only one built. About 150 lines, and no new state. |

Precomputing ([089](089-precomputed-statistics.md)) already runs a wider task in place of a job's own, lets others wait for it, outlives a cancelled job, and falls back when it fails.
Only its list of statistics came from a declaration. It can as well come from the queue.

That alone would gain little, since later jobs start their attempts at once and then stand at the gate. So a sub-shuffle now stays in the queue while an earlier job reads the
same input, as it does for a result that will contain it. It does so only if no node is spare, since it would then be held at the gate anyway.

## Measured

In simulated time, the longest wait of six quantiles over the time alone, as the worst of 16 runs:

| | Before | After | With shared scans |
|---|---|---|---|
| No local cache | 6.00 | **2.01** | 2.07 |
| A local cache as slow as the store | 3.87 | **1.65** | 2.06 |

## Limits

- The shared task has the cells of the job that starts it. A waiting job with a larger region is not served, and reads for itself.
- That job pays for the others' statistics where the cores are the limit. So it serves at most eight, and none with over twice as many sub-shuffles left as it has.

## Wrong guesses

The two fault tests failed as first written, each time on a wrong premise and never with a wrong answer.

- One of their four jobs was a regional mean, which was expected to wait for the first job. It is less work, so it went first and read alone.
- They ran on busy cores with gangs of three among six nodes. The second job found spare nodes, and rightly used them. They now run on a saturated store.
- The limit of 2.1 reads forgot what a cancelled first job has read already. That one case now allows 2.3.
