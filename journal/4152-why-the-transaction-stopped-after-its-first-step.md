# 4152: Why the redesign of the transaction stopped after its first step

Subsystem: Committing and verifying Zarr results

[4101](4101-the-design-of-the-transaction.md) set a condition: if a snapshot, a pure diff and one apply do not shrink the code, the redesign stops. They were built, and did not.

## What was built, and taken out

The commit "Try a snapshot, a pure diff and one apply for changes of DEST" has it. It compiles, and runs nine operations on S3 without a fault. It was not swept.
`transaction/` has a `Snapshot`, a `diff` without I/O, and a `Transaction` with the checks, masks, merges and stages. A `Remover` holds the right to remove files, for updates and deletions alike.

| `crates/storage/src/commit`, without tests | Lines | Without comments, imports and blank lines | Methods of `Destination` |
|---|---|---|---|
| Before | 12,569 | 8,997 | 337 |
| With the transaction | 12,853 | 9,111 | 308 |

The design review guessed that these files would halve. Why they do not:

- **Updates and edits already were one path.** What they repeated was five lines that load records.
- **A deletion is no diff against nothing.** It must go on over damaged records, where an update must refuse. It streams its manifests, since a coordinator deletes millions of files in fixed memory. It records what it keeps. All that the two share is the order of stages, which is 7 lines, and the taking of a right, which took about 40 more lines as a type than twice inline.
- **A snapshot cannot be a value.** Only the manifests that two revisions do not share may be held in memory, so reading and comparing are interleaved, and the pure part is 25 lines.
- **There is no module of old formats to gather.** Apart from `first_format.rs`, which exists, they are defaults of fields and five single conditions.
- **The bulk is about stores, not operations:** stalled writes, repeated `ETag`s, servers that ignore conditions, and other programs' files. No model of transactions removes one of those.

So `commit` keeps its circles of imports, and the overwrite, the log and the recovery of edits were not begun.

## What was kept

The gains in round trips needed no new types. They add about 140 lines.

| Change | Round trips on S3, estimated from the logs of requests. No change was built alone. |
|---|---|
| Coordinates move with the chunks | 10 fewer in an update or an append |
| A mask names the file that it replaces, and is not refused first | 8 fewer in an update or a region write |
| The root's upload is opened with the other documents' | 8 fewer |
| The checks before a commit run side by side | About 10 fewer |
| A revision's manifests are read once, and both contents at once, in each of three comparisons | About 9 fewer |
| A deletion fills its batches from many manifests | 12 fewer for each manifest after the first, if they are small: about 500 for 45 years of a place (calculated) |
| The bookkeeping's marker goes with the coordinates, and a deletion's first checks and staging side by side | 15 fewer |

Requests and round trips, from `make simulate SEEDS='dest --costs'`. The counts are deterministic. The second column of each pair includes the shorter moves of a first run, which were made at the same time and take one or two round trips from each stage.

| Operation | Zarr 3, S3: before | After | Azure: before | After | Icechunk, S3: before | After |
|---|---|---|---|---|---|---|
| `update` | 527 / 238 | 495 / 179 | 497 / 208 | 475 / 167 | 442 / 196 | 430 / 176 |
| `append` | 327 / 148 | 317 / 106 | 309 / 127 | 304 / 98 | 47 / 22 | 49 / 24 |
| `region-write` | 323 / 158 | 305 / 116 | 306 / 135 | 295 / 105 | 37 / 22 | 39 / 24 |
| `add-variable` | 293 / 140 | 284 / 104 | 286 / 124 | 280 / 97 | 24 / 17 | 26 / 19 |
| `foreign-append` | 263 / 156 | 253 / 124 | 247 / 132 | 241 / 108 | 45 / 20 | 45 / 20 |
| `foreign-region-write` | 230 / 170 | 211 / 135 | 208 / 141 | 195 / 116 | 35 / 20 | 35 / 20 |
| `overwrite` | 849 / 385 | 832 / 300 | 674 / 262 | 672 / 215 | 370 / 129 | 367 / 116 |
| `delete` | 181 / 116 | 178 / 91 | 116 / 72 | 116 / 57 | 188 / 131 | 185 / 103 |

A repository's edits pay two round trips for [4150](4150-a-writer-revokes-a-late-tombstone.md). Without the first run's changes and without the third and fifth rows above, an update took 197 and an append 119.

All 28,096 cases of these operations on S3 keep every promise, but for eight that meet the known bugs of [3981](bugs/3981-what-the-sweep-of-dest-found.md). So do one in 40 on the other stores.

**A wrong guess.** I first deleted coordinates in one batch with the chunks, for 78 round trips. A test of two deleters failed: a killed one can leave its whole batch guarded, and a guarded coordinate refuses every later result with the same labels, where a guarded chunk refuses only the same values. Coordinates have their own stage again.

**What is left in an update,** roughly: 25 round trips to plan and accept it, 35 for the job and its end, 35 for two comparisons in subprocesses that read one document after another, and 80 to install.

## The overwrite as a revision, as I now see it

It would delete `replace.rs`, `repeated_overwrite.rs` and the bucket's half of `overwrite.rs`, about 420 lines, and should take about 180 round trips. `WriteMode::Recompute` is not enough, though. It needs:

1. **A new version of the claim at its commit,** by the swap of 4150, with the new format, owner and request. Only that makes a paused `delete`, an open Dataset and an earlier job's `result()` see another result. A kill between `BASE.next` and that swap must be finished by anybody.
2. **Its own resume.** A recomputation keeps no manifest, and a killed overwrite must read nothing again. So it keeps those of unfinished overwrites, and none of its base.
3. **An unfinished overwrite that does not count.** Today the old result verifies, resumes and takes edits after a failed overwrite. An unfinished revision fails `verify`, and refuses the old request.
4. **An empty revision 0** where DEST is empty or partly deleted, or readers see the new result grow.
5. **All documents hidden first, no masks and no merge of attributes.** So a killed overwrite still leaves no result until somebody finishes it. That known issue would only narrow.
6. **The check for other files at the commit, in the coordinator,** within a token's limits of memory, and without its limit of 100,000 replaced files.

I put that at 250 lines, and about 20 fault tests and one simulation's checker to rewrite, since they name the hidden folder or judge by the claim.

## The log, as I now see it

`__gridshift/ID/log/N` is created by put-if-absent and never pruned. The state is a pure function of the entries.

| Entry | Valid after | Replaces |
|---|---|---|
| `Begin { job, kind, request, base }` | Anything but `Commit` and `Delete` | `generations/N`, half of `update.json`, the record `edit`. Its number is the fencing token. |
| An empty file | `Begin` | `N.closed` and a failed `N.checked`, for a job that ends without a commit |
| `Commit { masks }` | Its own `Begin` | `BASE.next`, a passed `N.checked`, `masks` |
| `End { outcome }` | `Commit` | `N.published`, and a revision that is its own successor |
| `Reported` | The `End` of an edit | `[unreported]`, `[abandoned]` and `[doubtful]` in the user's `history` |
| `Delete` | Anything | The intent of 4150. A late one finds its number taken. The tombstone follows it, as its first step. |

A writer's check is one request: whether the entry after its own exists. Slots, uploads, guards and `pending` stay as they are. A job's fence must come before its final check, so `N.closed` stays for a job that commits, and the turns of a repeated submission stay too.

It would delete most of `generation.rs`, `same_request.rs` and `History`, `hand_over` and `revoke_tombstones`, about 300 lines, and in Python the marks of `repetition.py` and `recovery.py`. It would add about 250 for the log. And `History` would come back as the reader of format 7, for as long as such results must be finished.
So the log buys one explicit state and a clean `history` attribute, and no smaller code. `Reported` alone can be had without it, as an empty file beside `N.published`, and that is the step which I would take next.
