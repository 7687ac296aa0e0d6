# 3017: Known issues about stored data that stay

Subsystem: Updates and edits

Each has a test that is expected to fail.

| Issue | Why it stays |
|---|---|
| An attribute that is set between the look at a document and its rename (L23) | A rename has no condition. Exchanging the two files would show the change, but a second installer would exchange them back: the protocol rests on each staged file moving once. A write just after the rename undoes the update's document in any case (L15, [2611](2611-rows-about-results-without-a-fix.md)). |
| A killed overwrite in a bucket (L14) | No data is lost ([2855](2855-two-losses-that-have-no-fix.md)). The coordinator could finish the swap only on a cluster that outlives the command, and would need the client's rights and a list of all files in its memory. Readers would still find no result meanwhile. `--update` and repositories have no such gap. This was weighed, and not built. |
| A read by xarray that spans a whole installation | It asks for nothing that could tell it so ([2602](2602-old-and-new-chunks-side-by-side.md)). |
| A late write leaves a small file (P28) | It can arrive after every process has ended, so nobody is there to sweep. `delete` removes it. |
| A repeated update computes finished tiles again | It costs only time. Taking tiles from another revision is what gave wrong values in repositories, and was not tried for plain Zarr. |
| An update of a repository is refused after xarray has rewritten a coordinate of several chunks, or a scalar 0 (o12, o14) | Found too late to change the engine. Only a coordinate of exactly one chunk is compared by its values. |
| No run mends a manifest of a coordinate that is damaged and has its length (o13) | The same. Removing the file that `verify` names lets the next run write it again. |
