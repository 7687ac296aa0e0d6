# 165: A plan that selects by position also pins the labels

Subsystem: Plans and the planner

**Problem.** Python turns a list, a mask or a step into positions ([journal 135](135-selections-with-gaps.md)). It compared the labels again just before it submitted.
A file that arrived after that, or after the plan was saved, shifted the selection, and the job reduced other dates. Keys of a `groupby`, the times of a `polyfit` and the
coordinates that `map_blocks` passes on go by position too, and were not checked at all.

| Option | Against it |
|---|---|
| Send the selected labels, and look them up in the engine | Labels may repeat, or be absent. It does nothing for keys or functions. |
| Send all labels as a literal, and compare | Python would have to spell each kind of label as the engine does, and a long axis fills a token's request |
| A hash of the source's coordinates, in the scan | Any new file refuses the plan, even outside the years that were selected first |
| **A hash of one axis's labels, where they were used** | Python can have it only from the engine |

None was timed. **Choice:** the last, as a kind of `select` that keeps everything. `gridshift schema` returns the digests with the coordinates, from one look at the source, so no file can
come between them. Every rewrite already passes through a `select`, and binding adds no node for this one, so stages, resuming and the cache are as before. The check in Python is gone.

Writing the test showed a further wrong answer. A `Dataset` of variables with different labels shows their union, and positions in that union were applied to each variable. That is now refused.

## Longer requests with a token

A token's request was limited to 32 KiB, so that a user's 64 calls could hold only 2 MiB of a node's memory ([journal 010](010-access.md)). A few thousand stations did not fit.
A call now announces its length, and takes one of those 64 permits for each 32 KiB, up to 1 MiB. The bound on memory is the same. The old limit was also all that refused 100,000 quantiles,
and a DEST that is 100,000 folders deep. The abuse test killed the coordinator with the latter, once its client announced lengths. Both now have limits of their own.
