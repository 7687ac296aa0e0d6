# 830: The third check of the promises

Subsystem: Tests, simulation and outside checks

Kind: measurement

Somebody who had written none of the fixes repeated [the check](500-the-promises-checked-again.md), with every node its own process, at 21029d9b, c4b88598 and 9b30f5d9. The load was 50 to 220, on 32 cores.

**What ran.** Five runs of random traffic, of 1.5 to 3.5 minutes: two on a file system and three on S3, one of them with 2% of its answers spoiled. They had 618 requests and 104 faults, and a reader saw 19,086 chunks.
Twenty-two drills had 678 more requests: selections judged by the store's log, spoiled intermediate files, the queue, functions, corrections and appends, a hostile user, removers that sleep or die, sleeping nodes,
17 killed coordinators under large plans, hung disks, lasting faults, a silent store, and sharing. The judge caught 13 of 13 planted errors. Only one random run and three drills had the last commit.

**What was adapted.** The references round each step of float32, and the sleepers know the place of intermediate files. A second overwrite may be refused while the first sleeps. A closed DEST was not excused.

**No data was lost, and no answer was wrong.**

| Promises | Verdict (checks) |
|---|---|
| 1, 2, 4 to 16 | held (487 checks of values, 438 of what stays) |
| 3, 33, 44 | **broken on S3:** a killed or sleeping delete or overwrite closes DEST, and leaves its record or hidden folder. A known issue. They held on a file system, and on S3 while deletes still expired. One lost answer left a probe of 5 bytes, as admitted. |
| 17 | **broken** only for a list of a function's years, which read twice what it needs. A known issue. The other 45 selections read no needless chunk, and among them are those that broke it last time. |
| 26 | **broken in two ways,** below. A coordinator that clients cannot reach no longer breaks it. |
| 49 | **broken:** 1.37 to 1.62 times as long. The times alone were steady at 7.2 to 7.7 s, so the store was the limit, and not the machine. The README said 1.2, and now gives the range. |
| 50 | held: another user's job was fourth among 15 equal ones, and none starved. After a killed coordinator it was still fourth in a held queue, but in a running one five ended before it. We think that two got spare bandwidth, and so became shorter. Jobs that are shorter by one chunk all go first. |
| 40, 41, 42, 52, 53, 56, 58 | held (9; 15; 13; 20; 104; 69; 12) |
| 18, 20 to 23, 25, 27 to 32, 34, 36, 39, 43, 46, 47, 51, 54, 57 | held, some in a few checks only. A silent store failed its jobs in at most 132 s. |
| Not exercised | 19, 24, 35, 37, 38, 45, 48, 55; power loss; upgrades; Azure, Dask and Slurm |

## Two open bugs

Neither harms a result. No fix was tried, and each has an expected failure in `test_coordinator_stores.py`.

- **The coordinator alone gets no large answer from the source.** A new job fails with "cannot plan: timed out". [741](741-which-nodes-a-store-answers.md) probes the object that an error names, but the planner retries a silent read until it is killed after a minute, and names none. It should give up first, with that name.
- **The coordinator alone cannot read the files of DEST, on a file system.** The job commits everything, and fails when DEST is closed. In a bucket the coordinator hands over. The probe of a folder reads no file, and so passes.

## The random run in the tests

[820](bugs/820-reads-lost-with-a-coordinator.md)'s diagnosis holds: a successor takes costs and reuse from the manifests, so only precomputing could show no read and no reuse.
But its story had become weaker. It had waited for a job that read nothing, and now stopped when either year was copied, while only the second is revised. The user and the checker now ask for both years, and a forgery shows that.

Two more places rested on luck. `the_cluster_heals` and two forgeries needed an answer within the last ten seconds, so the monitor now repeats its last look until it has one.
And `every_node_stays_a_coordinator` went unnoticed if a new coordinator knew only itself. Hits of the local cache (in 38 jobs), spill (on 25 nodes) and years from statistics (26) are not forced, but have wide margins.

`test_drills.py` judges a job whose store spoils every first answer. A drill with a hung scratch disk on the only node was left out: it took 87 s, and its job failed as the guarantees admit.
