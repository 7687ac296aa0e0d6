# 1210: The promises of publishing, overwriting and deleting, checked from outside

Subsystem: Deleting and overwriting

Kind: measurement

A check of [1000](1000-late-requests-in-buckets.md) and [1001](1001-files-of-other-programs-in-dest.md) by somebody who did not write them.
It used builds from before [1002](1002-leftovers-of-a-deleted-result.md), on 32 cores under a load of 70 to 250.

**What is promised** (guarantees 1, 4, 5, 10 and 18, and the reference):

1. A chunk is absent or final. Success means complete, what is committed stays, and nothing commits after a job's end.
2. A job replaces no file of another program. Deleting and overwriting remove only what a job has published, and follow no link.
3. Whenever either is killed, a reader finds a whole result or none, and the same command finishes. No reader opens a result that has lost a chunk.
4. A late or repeated request touches no later result. If an overwrite's job fails, the old result stays. Of two overwrites, neither reports the other's result.
5. Results of earlier releases can be deleted and overwritten. DEST closes only on a server that ignores a delete's condition.

**The record.** Five nodes and seven clients, with every answer compared with xarray's. The judge caught all 13 errors that were planted in the first record.

| Store, seed | Requests | Faults | Checks | Overwrites (killed) | Deletes (killed) | Flagged |
|---|---|---|---|---|---|---|
| S3, 7102, 6 minutes | 227 | 53 | 5,960 | 23 (3) | 136 (4) | 4 |
| Files, 7103, 6 minutes | 427 | 47 | 9,067 | 73 (5) | 228 (6) | 9 |
| S3, 7104, 2.5 minutes of overwrites and deletes, some at once, with 1% of answers spoiled | 38 | 19 | 977 | 16 (4) | 22 (0) | 0 |

Twelve flags are a function without a version that does not resume, as [1100](1100-a-functions-version-is-declared.md) intends. The third run declares one.
The other is a paused node that got SIGHUP in the second in which the check's own shell ended. A paused `sleep` does the same.
A killed overwrite on S3, which left DEST closed in 0.6.0, was finished by the same command each time. A run with seed 7101 was given up unjudged, since `nft` was not installed.

**Chosen steps.** None of these found a fault:

- 45 overwrites and deletes on versitygw were stopped at a random request, while another command ran. Then they were killed and their held requests delivered (21), or woken (24). About a third met a result of 0.6.0. 52 more ran after the fixes of 1002.
- 25 were killed at a rename or an unlink on a file system, some with foreign files, and some without the flags of `renameat2`.
- MinIO of January 2025: running, overwriting and deleting, with odd names, a versioned bucket and a result of 0.6.0. A file of 77 MB on both servers, copied whole and in parts.

**Two faults, found by reading.**

| | Fix |
|---|---|
| Without the permission to list uploads, a deletion wrote its tombstone and then failed for ever, also with `--force`. Jobs need no such permission, so nothing warned. | It is refused before it changes anything, and `--force` does without the listing (0b70ee7ec). |
| If `contents.json` was damaged or missing, `delete` removed the chunks and left the documents. xarray read zeros. 0.6.0 did so too. | It is refused if a chunk is there (9a7db5530). Guessing the documents from the chunks' names would still have left the coordinates. |

A wrong guess: that a job which ends in DEST sweeps an overwrite's staged copy. That folder's name is not a claim's.

**Cost.** 2,014 small files on versitygw over loopback, in seconds, alternately, under a load of 170 to 260. A store with more latency was not timed.

| | 0.6.0 | Now |
|---|---|---|
| `run` | 5.0, 5.8, 4.1 | 7.9, 8.6, 7.9 |
| `delete` | 0.9, 0.8, 0.9 | 9.1, 8.3, 11.2 |

**Left as it is.**

- MinIO ignores a delete's condition, so a killed deletion closes DEST there, as in 0.6.0.
- A plain `delete` keeps a damaged chunk and removes the records. `--force` then finds no result, and the file must be removed by hand. In a bucket, an overwrite does that to its own hidden folder.

**Not exercised:** a real cloud, Azure, GCS, NFS, power loss, files above 5 GiB, links, and a policy that may list uploads but not abort them. The check's set pieces were not run; `sleepers` still names the old protocol's requests.
No record covers takeover times, sharing, upgrades, damaged cluster records, failing functions or most of security.
