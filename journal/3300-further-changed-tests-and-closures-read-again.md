# 3300: Further changes to tests, and closed bugs, read again

Subsystem: Tests, simulation and outside checks

Kind: measurement

A reader who had written none of them read each change from 58c8c93a to 1b9ae60d that removes or alters a line of a test or a checker, and the claims of no bug or no fix in entries 3000 to 3260. The verdicts are from reading alone.

## Weaker, and left so

| What | What it can miss |
|---|---|
| `test_edit_meaning.py` demanded that kelvins are refused for a store of degrees without units. It now demands that a store without units takes them. | **A wrong number that was caught before.** It is a known issue. |
| The two-node test of thirty kills no longer bounds the time of a failure, since one came at 191 s. | A failure that breaks promise 11. The limit was right, and only the unit test of chance gains now holds the bug. Its twelve seeds and its check of each failure are stricter. |
| The test of a function's memory holds its excess until it is stopped. | An excess between two looks, which the old test showed. It is a known issue. |
| `test_tuning.py` no longer compares the bytes sent with and without bounds. | A reader that receives bounds and ignores them. `crates/reduce/tests/suite/bounds.rs` checks the saving of the filter alone. No simulated test does, though [3253](bugs/3253-a-test-of-tuning-depended-on-timing.md) says so. The limits on bytes in `tests/resources` were not shown to fail without bounds. |
| Random programs open every source with `time_overlaps="allow"`. | A false refusal under the default. Only steps of 700 hours needed it. |
| They excuse eight more refusals, and take cftime dates for NumPy's. | The manual lists each, but xarray takes some of those calls. |
| They draw no root of a rounded value, no dimension twice, no broadcast coordinate and no variable named like a new dimension. Long archives have smaller chunks. | Whatever Gridshift does there. Each has a sound reason. |

## As strict, or following a deliberate change

- The fourfold sponge keeps its assertion under `long_steps="cells"`. Its labels are those of lone rows, so asking is right.
- The conversions in `test_edit_meaning.py` each have a source in their own units, and there are more of them. The dropped case of a store that xarray labelled K is ambiguous, and one argument settles it.
- A correction that is given up now meets a changed value. Its old case, a changed title, is an expected failure.
- Expected failures that became tests of a refusal: lone rows, the times of `open_mfdataset`, and the page on another machine. The first two also check the answer with the argument.
- Stricter: the tolerances, types and overflows of random programs; `each_value_is_old_or_new`; the simulation's check of "no net progress"; four restored simulated tests; local locks of NetCDF; results shared with another group; the end of a revoked job.

## Claims of no bug, or no fix

| Rows | Verdict |
|---|---|
| W8, W25, a source with only the new year, files without a record coordinate, half months, eight or more lone rows | Agreed: each names two inputs that a reader cannot tell apart. |
| S2 in a bucket, S8, S11's eviction, S14, H6, H18, P27, the rest of z03, a guarded marker after `delete`, a list after an append | Agreed. |
| Kelvins for a store without units ([3000](bugs/3000-a-correction-passed-for-other-units.md)) | **Open.** The store may hold degrees or an anomaly, but kelvins are wrong in both. A refusal is possible. The rest of 3000 is agreed. |
| W23 ([3108](bugs/3108-stale-sources-that-no-reader-can-tell.md)) | **Open.** Its own table has two fixes, which were rejected only for their cost. |
| A series of 0.7.0 ([3100](bugs/3100-a-series-knows-its-values.md)) | **Open.** If the source still has an earlier year, computing that again would tell. |
| Auxiliary dates ([3014](bugs/3014-auxiliary-labels.md)) | **Open.** Their order can be seen. Repeats also pass in a store of one step, or beside a second coordinate. |
| A root's unaligned groups (3010), a stalled marker (3005), the first filled update (3015), large series (3100), and the rows of 3017 | **Open,** and listed already. |
| Joined results that xarray cannot save ([3011](bugs/3011-longer-chunks-of-coordinates.md)) | **Open.** 0.7.0's could be saved if their lengths were equal. |
| A killed append and the command line ([3013](bugs/3013-readers-beside-an-append.md)); a correction that is paused for 10 s (3001); a sponge on the command line (3052) | **Open,** as refusals of sound input that no option settles. |
| A function's memory ([3159](bugs/3159-a-functions-other-memory.md)) | **Open** between two looks, in unmapped files of `/dev/shm`, and in a daemon. |
| S15 | **Open,** as in [2902](bugs/2902-changed-tests-of-0-8-0-read-again.md), which 3161 does not answer. It is very unlikely. |
| X25, X27 ([3206](bugs/3206-what-stays-open-in-jobs.md)) | Not shown. Neither was run, and that the manual states a limit is no fix. |
| The programs 620047 and 630085 ([3050](bugs/3050-the-random-programs-avoid-less.md)) | Not examined, so **open.** |

## Expected failures

Each `xfail`, and each `should_panic` that marks a bug, has a line in the known issues. Two lines lacked both a test and a †: the first update after 0.7.0 that cannot be opened, and a small node's memory. They have the † now.
The bugs that are reopened above have no test, and are marked likewise.
