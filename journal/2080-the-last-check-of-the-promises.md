# 2080: The last check of 0.7.0's promises

Subsystem: Tests, simulation and outside checks

Kind: measurement

Continues [1780](1780-the-promises-after-the-redesigns.md). Somebody who had written none of the code extended the [list of promises](../tests/promises/PROMISES.md) to 74, and checked records of clients against it.
All runs were on one machine of 32 cores, at a load of 25 to 470. Each node had an address of its own. The code of 7b77da14 has the last fixes.

## The records

`promises.revisions`, with updates, edits, overwrites and Icechunk. Every check held.

| Binary | Seed | Store | Nodes | Faults | Changes | Calls killed | Looks | Shards restored |
|---|---|---|---|---|---|---|---|---|
| 808b3e17 | 22, which broke in [1920](bugs/1920-an-unfinished-count-read-as-a-number.md) | Files | 20 | 35 | 95 | 88 | 374 | 158 |
| 808b3e17 | 23 | S3 | 18 | 22 | 60 | 60 | 543 | 134 |
| 3afbe649 | 24 | S3 | 6 | 23 | 55 | 39 | 579 | 7 |
| 7b77da14 | 25 | S3 | 20 | 25 | 85 | 79 | 919 | 154 |
| 7b77da14 | 26, only overwrites | S3 | 6 | 24 | 69 | 54 | 1,389 | 29 |

In seed 26, 26 overwrites were killed after DEST had begun to change, and 344 looks fell between two results. Promise 44 held.

`promises.local --recovery --s3 --rounds 2`: seed 31 at 808b3e17 had 75 jobs and 214 looks, and seed 32 at 7b77da14 had 73 and 230. Each had 12 faults, and all 41 checks held.
Once no coordinator answered for 10.5 s, but all nodes were stopped for about 6 of those.

A checker from outside the project:

| Binary | Seed | Store | Requests | Faults | Chunks seen | Broken |
|---|---|---|---|---|---|---|
| 808b3e17 | 41 | S3 | 125 | 25 | 2,199 | |
| 808b3e17 | 42 | Files, small nodes | 231 | 35 | 8,648 | |
| 7b77da14 | 43 | S3, with 1% of answers spoiled | 59 | 24 | 2,364 | |
| 7b77da14 | 45 | Files, small nodes | 451 | 34 | 13,005 | **20** |

No record has a wrong value, a torn chunk or a lost result. On S3, records of uploads of up to 2.7 kB stayed in 11 DESTs, which is a known issue.

**Promise 20 is broken.** Of 22 processes with 40 or 48 MiB in seed 45, two passed their budget plus 30 MiB, by 2.6 and 1.2 MiB. Each was a spike of about a second or less, with no child process.
Probably code is mapped between two of the node's own samples ([1943](bugs/1943-a-small-node-unmaps-its-code.md)). That was not confirmed. It is a known issue again, and the only one without a test.

Those four runs did not exercise 19, 24, 35, 37, 38, 40 to 42, 45, 48 to 50, 52, 53, 55, 56 and 58. No record shows 62, 68, 73 or 74, a damaged checkpoint, GCS or Azure.

## False alarms

The outside checker was written for 0.5.0. Its first run injected only two faults, since `nft` was missing, and is not in the table. It also objected to four things, for which a copy of it was changed.
That copy still catches all 13 errors that the checker can plant.

| Alarm | Cause | Change |
|---|---|---|
| 1 and 2: chunks without metadata | The documents of integers are withheld. | Only a document that `withheld.json` names may be absent. Each chunk still needs its manifest and its final bytes. |
| 3 and 39: a file is left | That is `withheld.json`. | It counts as a record. |
| 25: stray processes | They were the checker's own `gridshift serve`. | Those that it had before any node started are left out. Then none remained. |
| 33: a function does not resume | It had no `version=`. | It has one, and resumes. |

## What random faults did not find

versitygw's source shows that it answers a second completion with 200 while the first is still running. The simulated S3 answered 404, so a fix had passed there that did nothing on the real server.
A file lease on the upload's part stalls that server inside a completion. A proxy then repeats the request, or answers it with 503.

| Stalled | Found | Now |
|---|---|---|
| A chunk of an update | **Exit status 0 with the old values:** 249.5 for 310.3 | Mended ([1926](1926-a-completion-counts-once-its-key-shows-it.md)) |
| A chunk of a plain job | The job failed at once. | Mended by the same |
| A region of xarray's store, which is then edited back | **The second edit was undone:** 395.2 for 296.2 | Mended: that edit is refused. |
| The same in our own result, by a region or an update | Refused, as [1925](1925-doubled-completions-and-bytes-that-come-back.md) intends | |
| The marker of a `delete` or an overwrite, before the same bytes are written again | **A committed chunk became unreadable.** | Open, with an expected failure |
| A large staged file, and a large chunk of Icechunk | Both jobs ended complete. One run each. | |

## Which cases of late requests are limits

| Case | Verdict |
|---|---|
| A server that ignores the condition of a delete | A limit. No request can tell the old file from a newer one, and `mode="w"` must work there. It can lose data, so the README names it. |
| The stalled marker on S3 | A bug, since the deleter can see that its marker has not arrived. |
| A repeated block where Azure refuses to copy | A bug, since the node knows of the refusal. It can give a wrong number. It has moved from the limits to the known issues, with an expected failure on Azurite. |

So one known bug can still lose a chunk, and one can give a wrong number.
