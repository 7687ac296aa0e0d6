# 960: The upgrade from 0.5.0, tried with its binary

Subsystem: Sources that change, resuming and upgrades

Kind: measurement

**What was tried,** with the real 0.5.0.

- A cluster was killed with 13 open jobs, most with one year committed: plain and corrected requests, several stages, overwrites and NetCDF results. Another had a user's function. The first had tokens, grants, statistics and warm caches. The new version started on its CLUSTER and its scratch.
- Nodes and clients of each version met a cluster of the other. All were refused, with status 2.
- An overwrite in a bucket was killed at each of its 23 requests to DEST, and a `delete` at each of its first 8. The new version then ran the same command.
- 201 requests on 16 kinds of Zarr source ran into a DEST of 0.5.0, and into a new one. All 168 that were accepted there had the same bytes in both.

| What it found | Cause | Fix |
|---|---|---|
| An unfinished overwrite or NetCDF result of a corrected request was refused for good, with the advice to pass `--overwrite`. | Its hidden folder has another format, which was no reason to discard it. | It is one now, unless it is the cluster that has another version. |
| An open job of `--reduce median --method lower` went on, and committed the interpolated median. | [482](bugs/482-a-method-beside-a-median.md) checked the flags, and a job's record holds only the plan. | The plan's note of that method is checked too, so a saved plan is refused as well. |
| New years were written beside wrong years of 0.5.0 under one `NAME_{year}.nc`, without a word. | Those files record no method, and `verify` reads no NetCDF. | A warning. Most such files are right, so a refusal would be wrong. |

[963](bugs/963-old-results-of-unreliable-times.md) is a fourth finding.

**What cannot be told.** If 0.5.0 misread a line of Python, such as `skipna=0`, the job's record holds a sound request for something else. If that is a plain one it goes on, and `verify` and `open` warn of its result.

**The release's number.** The warnings go by the result's format, and no record's release is compared. The number is part of the caches' keys, beside their formats, so a release only empties them.

**Cost.** None.

**Tests.** `test_upgrade.py`, on what the real 0.5.0 left. With that binary, `test_no_cache_serves_what_a_released_version_has_put_there` fails, since it does serve those entries.
