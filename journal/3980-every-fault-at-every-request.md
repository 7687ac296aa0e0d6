# 3980: Every fault at every request that changes DEST

Subsystem: Tests, simulation and outside checks

## The problem

The commit protocol is to be redesigned. Its simulations (journals 200, 1560, 1580, 1582) draw faults at random, repeat a job's steps by hand with toy documents, and judge by the claim's record. They would have to be rewritten with the code that they guard. They also cannot say that every request was tried, or what an operation costs.

## The design

`crates/sim/src/dest_reuse/sweep` runs an operation once without a fault, and then once for each request and each fault.

| Fault | The request | Its sender |
|---|---|---|
| `kill-before` | Never arrives | Does all that it can without the answer, and is killed |
| `kill-after` | Takes effect | Is killed before it sends another |
| `delay` | Arrives after the next command has finished, and again after each later one | As for `kill-before` |
| `repeat` | Takes effect, loses its answer, and arrives again after each later command | Goes on |

The user then gives the same command twice, or another one, or deletes and begins anew. An update, an edit and a deletion follow, as far as the result admits them. Each command has a new process and a new cluster.
There are 108 subjects: nine operations, in Zarr 3, Zarr 2 and Icechunk, on S3, Azure, GCS and an S3 server that deletes by name.

- **Jobs are the real client and node,** with real Zarr and a real source. Repeating their steps by hand would be cheaper, but those steps are what the redesign replaces, and the baseline would be of the model. The one bug with wrong labels (journal 3981) needs real coordinates.
- **The steps of the command line and of Python are modelled thinly:** the overwrite in a bucket, `delete`, `verify`, and the making of a patch. Python's marks in `history`, its giving up of an edit, and a DEST that is a group of a larger store are not covered.
- **The judge is a Zarr reader of its own,** which opens DEST after every write, with and without consolidated metadata. Expected values are computed from the source. It knows only the name of the bookkeeping folder. Repositories are read through `Repository::list`.
- **A request is named by its method, its key without ids, and its occurrence.** The engine draws ids by itself, so a plain counter would not replay. A case fails if its request is not sent.
- **A late write arrives after every later command.** I first planned a copy of the bucket for each moment of arrival, which costs the square of the commands. The price is that a write which succeeds early is only a repeat later.
- A read is not delayed, since it changes nothing. Kills that leave the same writes share one sequel.

The older simulations stay. They have several live writers at once, and servers that stall inside a request. The sweep has neither, nor folders.

## What the judge had to allow

I began with "whole old, whole new, or an error". These are the exceptions that today's protocol needs. A redesign may remove them.

- An update that corrects and extends plain Zarr shows its new values under the old, shorter shape for a while.
- An update of Zarr 2 that shortens a result hides arrays from a reader without consolidated metadata, while the group stays.
- On S3, a kill or a lost answer while chunks are masked leaves a guard (20 of 1,714 cases of an update). A deletion then leaves a marker until it is forced. In another program's store the guard's record stays.
- A write that arrives after a deletion needs another deletion. In a repository it can leave a chunk, a manifest or a snapshot that no deletion removes. In another program's store it leaves a record.
- After a killed deletion, other commands may ask for that to be finished first.

## The baseline

Requests to DEST's bucket, and after the slash the longest chain of round trips. Each takes 30 ms, and nothing else takes time. The result has two years and four chunks, and the update and the overwrite make three years. `make simulate SEEDS='dest --costs'` prints all 108.

| Operation | Zarr 3, S3 | Azure | GCS | Zarr 2, S3 | Icechunk, S3 | Azure | GCS |
|---|---|---|---|---|---|---|---|
| `first-run` | 162 / 55 | 149 / 43 | 125 / 39 | 214 / 78 | 182 / 77 | 176 / 71 | 161 / 67 |
| `update` | 527 / 238 | 497 / 208 | 462 / 198 | 664 / 262 | 442 / 196 | 428 / 187 | 409 / 183 |
| `append` | 327 / 148 | 309 / 127 | 285 / 121 | 435 / 149 | 47 / 22 | 47 / 22 | 47 / 22 |
| `region-write` | 323 / 158 | 306 / 135 | 286 / 129 | 436 / 166 | 37 / 22 | 37 / 22 | 37 / 22 |
| `add-variable` | 293 / 140 | 286 / 124 | 270 / 119 | 411 / 141 | 24 / 17 | 24 / 17 | 24 / 17 |
| `foreign-append` | 263 / 156 | 247 / 132 | 215 / 122 | 275 / 156 | 45 / 20 | 45 / 20 | 45 / 20 |
| `foreign-region-write` | 230 / 170 | 208 / 141 | 180 / 129 | 248 / 181 | 35 / 20 | 35 / 20 | 35 / 20 |
| `overwrite` | 849 / 385 | 674 / 262 | 519 / 219 | 1105 / 392 | 370 / 129 | 356 / 120 | 341 / 117 |
| `delete` | 181 / 116 | 116 / 72 | 87 / 58 | 247 / 110 | 188 / 131 | 155 / 97 | 110 / 83 |

Requests to the source and to CLUSTER are not counted, nor an edit's own job and Python's reads, nor the probes for gateways that repeat requests. So a first run has fewer than the 227 and 75 that a real S3 server counts.
The chain counts each request that is sent after another's answer, so it is an upper bound on true dependencies.
One lead from the logs: a fault-free update first sends each mask as a write that needs a free key, is refused, aborts, and writes it again.

## Does it find bugs?

Planted bugs of `crates/sim/mutants.py`, each against a sample of one subject:

| Planted bug | Caught by |
|---|---|
| `s3-deletes-without-a-marker` | `delete/zarr3/s3/other/delay@37`: a confirmed result loses a file |
| `new-claim-ignores-pending-requests` | `delete/zarr3/s3-by-name/other/delay@44`: the same |
| `deletion-aborts-no-upload` | `first-run/zarr3/s3/again/kill-before@30`: the result cannot be deleted |
| `a-longer-shape-comes-before-its-labels` | `update/zarr3/s3/again/delay@472`: a reader gets padding as a label |
| `update-replaces-chunks-under-old-documents` | Not caught. No update here changes a codec or a chunk shape. |
| `publishing-replaces-a-file` | Not caught. The other program takes a result's key only after a deletion. |
| `gcs-publishes-by-copying` | Not caught. It needs a server that stalls inside a request. |

The older simulations remain the tests of the last three.

## Cost

I hoped for 15 ms a case, and all cases in `make test`. A case takes about 70 ms, since it runs up to five jobs, and there are about 110,000. A profile is flat but for zstd (12%), which the reader now caches.
So `make test` delays every write of every operation on S3, in Zarr 3 and Icechunk, which includes the kill before it, and runs a fixed one in 200 of all other cases. `make simulate SEEDS=dest` runs all, and `--pairs` strikes the next command too.
So far all 18,058 cases of Zarr 3 and Icechunk on S3 and of a first run of Zarr 2 on S3 have been run, and one in 50 of the rest.
