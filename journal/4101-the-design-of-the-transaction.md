# 4101: The design of the transaction on DEST

Subsystem: Committing and verifying Zarr results

This was written before the code. The entries from 4150 on say what was built, and where it differs.

## The problem

DEST is changed in seven ways, and a bug is mended once for each. A small first run on S3 makes 55 round trips to DEST in a row, an update 238, and an overwrite 385 (journal 3980).

Reading the code shows that the seven are fewer at heart. Updates, edits and edits of foreign stores already end in one redo log, `install`. Three things stand apart:

- **An overwrite in a bucket** computes a result beside DEST, copies it into DEST's staging, deletes the old result, claims DEST anew, and copies it again. A kill leaves no result, and nobody but the same command can finish it.
- **A deletion** has its own list of what a result consists of, and its own order and loop for removing it.
- **An edit's recovery** is partly in Python, with marks in the user's `history`.

## The design

```text
   Idle ── begin ──► Writing ── commit ──► Applying ── end ──► Idle
                        └────── abort ──────────────────────────┘       anybody may apply, any number of times
```

- A `Snapshot` says what a result consists of: its documents, and its files with what is expected at each key. One module builds it from the records of any format.
- `diff(base, next)` is a pure function. It gives stages of steps: hide documents, remove, mask, put chunks, put documents from the leaves to the root. The steps of a stage are independent, so a stage costs a fixed number of round trips.
- `apply` carries out the stages. It alone looks for other programs' files, merges attributes and knows the kind of store.

| Operation | Base | Next |
|---|---|---|
| First run | Empty | Its manifests, each applied as it commits |
| Update | The current snapshot | Kept manifests and new ones |
| Overwrite in a bucket | The current snapshot, of any format, edited or not | Shares nothing with it |
| Edit | The current snapshot, or the touched keys of a foreign store | The base and a patch |
| Delete | The current snapshot | Empty, and then the claim goes |

An overwrite in a folder stays one atomic swap.

### Order

1. `Snapshot`, `diff` and `apply` over today's records, for updates, edits and deletions. No format changes. If the code has not shrunk by then, the redesign stops.
2. An overwrite in a bucket becomes a revision in DEST, which retires the hidden result, the second copy and `is_copy`.
3. One log replaces the records of generations and revisions, with a new result format.
4. An edit's marks move into the log, and its recovery into Rust.
5. Icechunk becomes the second target of `apply`.

The log comes third since it alone changes the stored format, and it is far smaller to write once one function reads the state.

### Round trips of a first run

The order of two requests matters in only a few places. Each is a write followed by a look, so that of two rivals at least one sees the other.

| Must stay in order | Why |
|---|---|
| The claim, a look for other data, the contents | Otherwise a foreign file with equal bytes passes for the result's |
| The intent, a look for a fence, the manifest | Nothing commits after a job's end |
| The reads, a look at the versions, the manifest | Invariant 2 |
| The manifest and the record of uploads, a look at the claim, the completions | Invariant 1; a deletion can revoke each upload |
| The fence, a look for intents | The other half of the second row |
| The final check, the verdict, withheld documents | A failed job shows nothing more |

All else overlaps:

- DEST is inspected, and its bucket probed, while the source is planned. A node remembers a probe that passed.
- A slot is opened while its input is read.
- Metadata is staged and its uploads are opened beside the claim's other records, and only the completions are ordered.
- Uploads are invisible, so they are opened while the manifest is written.
- One listing confirms many files, and the closing steps that only clean up run side by side.

**Four requests for a file, not three.** A file could be staged as an open upload at its final key, as Hadoop's S3A "magic" committer does: begin, part, complete. But an update must read its staged files to compare them, and a lifecycle rule that aborts old uploads would destroy committed files. That would be a second protocol, and a weaker one. So a file is staged as an object, and then begun, copied and completed.
