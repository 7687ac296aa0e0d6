# 2611: Known bugs about stored results that are none, or have no fix

Subsystem: Updates and edits

**Found by** the list of known bugs. Each was read against today's code.

| Row | Finding |
|---|---|
| L15: another program writes beside an edit | No fix. Its write names no version, so it succeeds whatever Gridshift has stored, also after the call has returned. In a bucket, Gridshift's own writes name the version that they replace. A folder has no such write, so there a file that changes between the look and the rename is lost. `test_an_append_outlasts_another_program_that_has_the_array_open` stays an expected failure. |
| L23: attributes on an empty group, as its document arrives | The same instant in a folder. Exchanging the two files would show the change, but not Zarr's write just afterwards, which replaces the document whole. |
| P2: a job that failed for DEST can still commit | No fix. A fence is a write to DEST, and a failure is promised within three minutes. The failure says that more may commit. |
| P3: a failed verdict that was not recorded | Fixed in [2257](2257-one-step-that-publishes.md). |
| P12: summers after a lost winter | Fixed in [2206](2206-elements-that-stood-in-for-lost-ones.md). |
| P13: requests that do not resume | A result of 0.7.0 is now computed again ([2200](2200-two-versions-of-a-result.md)). Resuming after a changed source, or with a function that may have changed, would mix two answers; `--update` does not. An append that was killed after its last write leaves the same bytes as one that returned, whose repetition must be refused. |
| P14: integers are hidden until the job ends | No fix: a stock reader takes an absent chunk for a value ([942](942-floats-beside-a-withheld-array.md)). |
| P32: an update that computed nothing skips the last look | No bug. It has compared every input with the version that was read, after the request came. A second look would be the same comparison. |
| X6: restored jobs committed an earlier state | Reproduced with an update whose node is killed, and whose source is then corrected. Killed before its verdict, the job fails. Killed after it, the job commits the state that it had checked, as it must: a part may be installed. |
| X17: a killed Python's child fails the rerun of an overwrite | Not reproduced. Python alone was killed at five steps of an overwrite on S3, and its child's request was released 0 to 30 s into the rerun. All 13 reruns succeeded. |
| X22, X23, and edits in X31 | Fixed in [2327](2327-threads-imported-dask-at-once.md), [2325](2325-dates-with-gaps.md) and [2326](2326-edits-across-2262.md). |
