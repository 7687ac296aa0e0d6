# 3409: Known issues about updates, deletions and repositories that stay

Subsystem: Updates and edits

Each has a test that is expected to fail.

| Issue | Why it stays |
|---|---|
| Icechunk's package displaces a commit in a folder (g35) | No fix: its rename has no condition, and its read leaves no trace ([2855](2855-two-losses-that-have-no-fix.md)). |
| Gridshift displaces that package's commit | On NFS there is no fix, since only an exchange shows what a rename has replaced. After a kill between the exchange and the repair, the displaced head is still among the staged ones, so the next writer could put it back. That was not built: it would have to merge two heads. |
| A marker that stalls inside S3 | [3005](3005-markers-of-two-deleters.md) shows that no request tells a stalled marker from an aborted one. Two remedies are left, and both were tried and cost sound work: a guard without a time limit, and aborting before the record is removed. The second case is wider than an instant: the marker may begin to stall at any time between the kill of the second deleter and the start of a third. |
| A killed overwrite in a bucket | A bucket replaces one key at a time, so readers get a mixture or nothing until somebody finishes the step ([3017](3017-what-stays-open-about-stored-data.md)). No data is lost. |
| Stores that ignore a condition | No fix: a late request there is applied whatever its key holds. So names are not used again. |
| A run of 0.7.0 that was expired and collected | Its snapshot is gone, so nothing tells its arrays from those that others have changed. |
| The last step of the first update after 0.7.0 | The chunk of the times gets its fixed length then ([2603](2603-coordinates-that-outgrew-their-chunk.md)), and old readers cannot decode that. Keeping the old length would bring the same gap to every later update. |
