# 831: The fourth check of the promises

Subsystem: Tests, simulation and outside checks

Kind: measurement

Somebody who had written none of the fixes repeated [the check](830-the-promises-checked-a-third-time.md), with every node its own process, at 1012921f, 9f42d046 and 8b65feb5. The load was 30 to 440, on 32 cores.

**What ran.** Six runs of random traffic, of 1.2 to 3 minutes: two on a file system and four on S3, one of them with 2% of its answers spoiled. They had 801 requests and 107 faults, and a reader saw 21,786 chunks.
Forty-two drills had 1,343 more requests and over 160 faults. Beside those of 830 they had: reads after a lost node by the store's log, small caches, cancels with no node awake, each kind of damaged record,
`down` from the real 0.5.0, deletes of results in use, revoked tokens under sick coordinators, and a mishap at a random write of a job on S3. The judge caught 13 of 13 planted errors.
Only one random run and two drills had the last commit. Three drills had a fix that was then dropped, and a full volume was tried only at 8d92f99a.

**No data was lost, and no answer was wrong.** At 8d92f99a, before [920](920-copies-under-a-record.md), a copy that the store finished late spoiled the next result in 2 tries of 2. Afterwards that result was refused, in 9 of 9.

| Promises | Verdict (checks) |
|---|---|
| 1, 2, 4 to 16 | held (732 checks of values, 674 of what stays) |
| 3, 33, 44 | **broken on S3,** as the known issues say: a process that is killed or loses an answer while it deletes or publishes closes DEST, and leaves records or a hidden folder. One that sleeps closes it until it wakes. With 2% of answers spoiled, at 1012921f, eight deletes left a record, and an overwrite failed (26). A job that publishes twice leaves an empty mark, which `delete` removes. |
| 17 | held: none of 48 selections read a needless chunk, at either of two commits. A year after `rolling` reads all of time, as admitted. |
| 19 | held: after the loss of a node that had made 31 to 43 reads, 23 to 46 were repeated. At 8d92f99a it was 67 once. |
| 49 | **broken,** a known issue: 1.37 to 1.94 times as long, and up to 1.72 at a lower load. The times alone were steady. The README said 1.6, and now says 1.9. |
| 50 | **broken, and new:** [a job loses its place with its coordinator](bugs/832-a-place-in-the-queue.md). |
| 24, 35, 37, 38, 45, 48, 55 | held (4 and 14; 15; 24; 36; 20; 9; 35). A damaged policy is reported in the log and to users, but not as a damaged record. |
| 18, 20 to 23, 25 to 32, 34, 36, 39 to 43, 46, 47, 51 to 54, 56 to 58 | held, but for that overwrite, and some in a few checks only. Jobs outlived a coordinator that got only small packets, or whose DEST hung. |
| Not exercised | power loss; Azure, GCS, Dask and Slurm |

## Two bugs that were found twice

At 1012921f a DEST on S3 was closed though nobody had been killed. A second reader had found and fixed both causes meanwhile, so these drills checked those fixes.

| | Before | After |
|---|---|---|
| A cancel within 0.1 s of the first manifest, on versitygw ([925](bugs/925-an-answered-error.md)) | 4 of 45 | 0 of 87 |
| A coordinator that is stopped, or paused until it loses its lease, while it copies a new job's metadata ([926](bugs/926-a-stopped-coordinators-copies.md)) | 2 of 2 | 0 of 2 |

The dropped fix for the second ran each claim and each closing in a task of its own. That shifted the simulation, and two of its tests failed. In one, a late `intent` was not swept.
In the other, `jobs_run_alone_if_their_statistics_are_damaged`, seed 1 read its input 4.37 times, and broke no promise. Both pass at 9f42d046, so the second's limit has little margin.
