# 1924: Why `netcdf/` and `storage/commit` did not shrink

Subsystem: Code structure, packaging and documents

Both were to become smaller. Both were read again for rules that overlap. Nothing was removed.

## `netcdf/`: 1,476 lines in 0.6.0, and 1,656 now

| Part | 0.6.0 | Now | |
|---|---|---|---|
| Which files belong together: `identity`, `sources`, now `series`, `contents` | 431 | 136 | The guesses are gone. The planner gives a recipe. |
| The export and its files: `export`, `files`, `trailer` | 436 | 517 | Publishing replaces no other program's file. |
| Chunks that the nodes compress, and `encoding`: `chunks`, `staging`, `writer` | 161 | 481 | New ([1540](1540-netcdf-chunks-from-the-nodes.md)) |
| Numbers and labels as CDO reads them | 375 | 447 | |
| The rest | 73 | 75 | |

So the part that was meant lost two thirds, and a new feature outweighs that. Three checks stand before a file is replaced: it is ours and unchanged, it loses no step, and it keeps its values unless the user asked otherwise.
Each has a case that only it catches: another program's file, December over a whole year, and a corrected source. One more refuses early what the third would refuse after the job. It is four lines, and saves the user that job.
Chunks are made in two places, by the nodes and by the client. The client's way cannot go while a type must change for CDO, or a file begins inside a chunk.

## `storage/commit`

Resuming, updating, editing, and overwriting a repository are one mechanism, the revision. Overwriting plain Zarr is a second one: a hidden result, and then an exchange or a copy under a new claim.

| What could go | What would be lost |
|---|---|
| That overwrite, for a revision that computes everything, as in a repository. It would remove `replace.rs`, the claim's `is_copy`, and most of the command's `overwrite.rs`. | 0.6.0 promises that a reader never finds a mixture of the old result and the new one. A revision replaces chunks one by one, and so breaks that: see below. Results of formats 1 to 6 have no revisions, so they would need the old way anyhow. |
| Pending deletes, and the closed DEST | `delete` and `mode="w"` on servers that ignore the condition of a delete ([1760](1760-what-no-request-to-a-bucket-can-prevent.md)). Other stores no longer have that state. |
| The wait for a stalled completion, now that keys are guarded | On S3 a stalled replacement can outlast a guard ([1921](1921-a-key-in-doubt-is-never-freed.md)). |
| Guest claims | Appending to xarray's stores ([1583](1583-editing-a-store-of-another-program.md)) |
| Withheld documents | Absent integers would read as data ([1920](bugs/1920-an-unfinished-count-read-as-a-number.md)). |
| Records of kept files | `delete --force` would not find a changed chunk after a plain `delete`. |

The first row was tried, since `--update` with another request is such a revision. Minima in 288 files were replaced by maxima, and the command was killed as soon as one file had changed, three times each way.
As a revision, xarray opened the result without a word, and found 308, 202 and 208 of 576 cells still minima. With `--overwrite` it found none.

So the target of fewer states is missed. Updates, edits, repositories and checkpoints each brought states, and guards are one more. Every removal costs a promise or a feature, and those come first.
