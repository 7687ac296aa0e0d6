# 1780: The promises, checked after the redesigns of the shuffle and the commit

Subsystem: Tests, simulation and outside checks

Kind: measurement

Somebody who had written none of the code listed [70 promises](../tests/promises/PROMISES.md), 12 of them new, and checked records of clients against them.
All runs were on one machine of 32 cores with a load of 120 to 190, so they say nothing about speed. Unless stated, the binary was that of 9fc54d99.

## The problem, and the choice

The existing record assumes that a DEST holds one result for ever. Updates, edits and overwrites break that, and its reader knows neither Icechunk nor Zarr format 2.

| Option | Verdict |
|---|---|
| Teach the existing checks about revisions | Most would need an exception, which weakens them for plain runs. They also run in `make test`, where more random faults mean more runs that fail by timing. |
| A second record on the same testbed and faults | Chosen: `promises.revisions`. `make test` runs only its checks, on small fixed records. |

A change's reference is a fresh `compute` without a cluster, which must match to the bit. For stored archives that is compared with xarray too.
Users are killed with all their processes, mostly just after DEST has begun to change. Two faults kill or pause nodes at that moment.

## The records

`promises.revisions`:

| Seed | Store | Nodes | Faults | Changes | Calls killed | Looks | Shards restored | Verdict |
|---|---|---|---|---|---|---|---|---|
| 2 | S3 | 6 | 20 | 44 | 46 | 451 | 112 | Held, but for one false alarm of the oracle |
| 3 | Files | 20 | 32 | 94 | 98 | 392 | 393 | Held, but for three such alarms |
| 4 | S3 | 18 | 22 | 61 | 71 | 713 | 24 | Held |
| 5, only overwrites | S3 | 6 | 20 | 47 | 35 | 1,227 | 14 | Held |
| 6 | Files | 6 | 26 | 83 | 66 | 318 | 183 | Held |

Promise 44, which 0.6.0 broke on S3, held: in seed 5, 15 overwrites were killed after DEST had begun to change, 378 looks fell between two results, and the same call always finished.

`promises.local --recovery`, seed 11, on files and 9 nodes: 83 jobs and 6 faults. Seed 12, on S3 and 6 nodes: 68 jobs and 15 faults. All 41 checks held in both.

A checker from outside the project, with 25 kinds of fault, several formats and users' functions:

| Seed | Store | Requests | Faults | Chunks seen | Broken |
|---|---|---|---|---|---|
| 1 | S3, with local caches | 97 | 64 | 2,584 | 26, five times |
| 2 | Files | 359 | 45 | 9,031 | 20, by 2.3 MiB |
| 3 | S3, with spoiled answers | 71 | 52 | 1,159 | 20, by 3.1 MiB |

No record has a wrong value, a torn chunk or a lost result. On S3, up to 738 bytes stayed in `__gridshift`, which is a known issue.
Those three runs did not exercise promises 19, 24, 35, 37, 38, 40, 42, 45, 48 to 50, 52, 53, 55, 56 and 58. No record shows 62 or 68, two updates at once, or a damaged checkpoint.

## What was found

- **A job failed when all of a node's chunks came from the local cache.** An operand that all chunks share, such as a mask or a climatology, was fetched from a bucket only with a chunk that missed.
  The job then called an intact intermediate file damaged, or ended with an internal error. I first suspected the commit, but it needs no fault: two requests on `t2m - normal` show it.
  The read now fetches such an operand itself. A hook for hits would not block a thread, but would miss a decoding child, which also reads without having fetched.
- **A region rewrote every auxiliary coordinate.** Ten days of another curvilinear grid replaced the latitudes of the whole store. A region now rewrites only a coordinate that labels nothing outside it.
- **Maxima could be appended to a store of means,** and were then labelled `time: mean`. That is now refused.
- **Nodes of 40 and 48 MiB passed their budget plus 30 MiB by up to 3.1 MiB.** That binary took 31.6 MiB when it had just started. The cause is not confirmed, and no test shows it reliably. It is a known issue.

The second and third came from about 550 single trials beside xarray or a fresh run: 23 updated formulas, changes of a source's meaning, every pair of seven forms of a result, packing and fill values,
units of time, NetCDF, joins, zips, and `compute` after a change. The others were right or were refused, but for a damaged member of a zip file, whose checksum is documented as unchecked.

## False alarms and wrong guesses

- My oracle compared float32 values with a float64 median, and differed in a cell or two. Gridshift equals xarray on the float32 values.
- My first run, seed 1, replayed no block and restored no checkpoint, since its long jobs were refused and the rest were short. Links are now slow, and a record without those events fails.
  It also killed only Python, so an overwrite once met its predecessor's command, which was still ending.
- The outside checker takes its own `gridshift serve` processes for strays (25), and expects a function without `version=` to resume (33), which is now refused by design.
