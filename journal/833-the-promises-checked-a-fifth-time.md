# 833: The fifth check of the promises

Subsystem: Tests, simulation and outside checks

Kind: measurement

Somebody who had written none of the fixes repeated [the check](831-the-promises-checked-a-fourth-time.md), with every node its own process and with new seeds, at e0e1f94e, 649c6b9d and 7b7b6817. The load was 40 to 300, on 32 cores.

**What ran.** Eleven runs of random traffic, of 1.5 to 4 minutes: five on a file system and six on S3, two of them with 2% of their answers spoiled. They had 2,094 requests and 255 faults, and a reader saw 57,741 chunks.
Ninety-one drills had 2,592 more requests and over 300 faults. All drills of 830 and 831 ran, and nearly all at both of the first two commits. Two random runs and six drills had the third.
At fed1a1ea, one short random run and two drills on S3 added 84 requests and 33 faults, and showed only the closed DEST.
The judge caught 13 of 13 planted errors, in each of two records.

**What was new.**

- **Azure and GCS,** on Azurite and fake-gcs-server, held SOURCE, CLUSTER and DEST at once. Nodes were killed, paused and cut off, and about 2,000 answers were spoiled.
- **Dask and Slurm** ran 145 jobs while nodes and workers were killed or paused, Dask was restarted, and allocations were cancelled or suspended. All committed the right values.
- **Power loss.** `tests/promises/power.py` ran five times on an ext4 image that was shut down without a flush. All 85 acknowledged jobs survived, and all 85 unsynced files beside them were lost.
- **Nineteen more kinds of selection** for promise 17, such as a year against a base year, and slices after `shift` and `diff`.

**No data was lost, and no answer was wrong.**

| Promises | Verdict (checks) |
|---|---|
| 1, 2, 5 to 16 | held (2,053 checks of values, 1,440 of what stays) |
| 3, 33, 44 | **broken in buckets,** as the known issues say: a process that is killed or loses an answer while it deletes or publishes closes DEST, and leaves records or a hidden folder. One that sleeps closes it until it wakes. On Azure the old result stayed. On GCS an overwrite that lost a delete's answer left DEST empty, and the new result in its hidden folder. They held on a file system. |
| 4, 26 | **broken, and new:** [a stalled answer from DEST](bugs/835-a-stalled-answer-from-dest.md) fails `verify`, and many of them fail a job. The drill with most of them was stopped unfinished, and is not counted above. |
| 26, 34 | **broken once, and new:** [a submission that an equal one overtook](bugs/834-an-overtaken-submission.md) failed. |
| 17 | held: none of 258 selections read a needless chunk, by the store's log. A year after `rolling` reads all of time, as admitted. |
| 49 | **broken,** a known issue: 1.48 to 1.97 times as long at a load of 50, and once 2.56 at a load of 300. The README said 1.9. |
| 50 | held (8), also after a killed coordinator. |
| 42, 52, 53, 56, 58 | held (39; 68; 260; 166; 36) |
| 18 to 25, 27 to 32, 35 to 41, 43, 45 to 48, 51, 54, 55, 57 | held, some in a few checks only. A node of 40 MiB and its child passed their limit by 0.6 MiB, as admitted. A silent store failed its jobs in at most 155 s. |
| Not exercised | real clouds; NFS; a SAS token; multipart uploads and bulk deletes on GCS; the limits of 51 on open jobs; most drills after 649c6b9d |
