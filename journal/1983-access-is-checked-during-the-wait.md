# 1983: A job checks its access while it waits for another job's years

Subsystem: Caches and reuse

Refines [1441](1441-long-jobs-pause-their-reads-on-every-node.md) and [1443](1443-cheap-checks-of-access.md).

**Problem.** Two years that a long job had begun took 1.35 times their time alone. The store's log showed that they were read in time, by 3.4 s. The copy then took 1.3 to 1.5 s more:
the long job had the store back, and each check of access stood in its queue.

| Option | |
|---|---|
| Pause the long job until the copy has checked | Tried in 1441. It idles the store. |
| Trust the long job's reads | Some were made before this job was submitted, so a denial in between would be missed. |
| The coordinator checks | Not built. It would make a request for each chunk. |
| **An attempt that only checks, as the wait begins** | Chosen. It uses the copy's own check and the record of confirmed access. |

It does not run for files, or if the awaited attempt began after the submission and reads the same chunks. If it fails, the copy checks again and reports the error. So it adds no requests unless it fails or the job is cancelled.

`bench.sharing.two_jobs --read-s 3`, 16 nodes on eight cores of an idle machine, without LTO, in three alternating runs. The wait is over 3.4 s alone.

| | By year | As a whole | Has begun the same years |
|---|---|---|---|
| 0.6.0 | 1.44, 1.50, 1.44 | 1.51, 1.27, 1.47 | 3.15, 3.37, 2.78 |
| Now | 1.11, 1.11, 1.08 | 1.13, 1.14, 1.08 | 1.12, 1.14, 1.14 |

All are within 1.15, narrowly. Just before this change, on a busy machine, the last column was 1.34, 1.36 and 1.37. Only years of 23 MB were timed.
