# 3521: A series of a large input missed a correction, and refused an equal baseline

Subsystem: NetCDF results

**Found by** a second reading of [3100](3100-a-series-knows-its-values.md), in [3300](../3300-further-changed-tests-and-closures-read-again.md).

**How it showed.** With over 256 MiB of a variable, `NAME_{year}.nc` took a further year after a day of an earlier one was corrected. It also refused an equal base period that had been rechunked.

**Cause.** The client recorded only evenly spread chunks. And it spent its 256 MiB of comparing on the nearest files, whether or not their chunks had changed.

**Fix.** Without a cluster, the client digests all that the job has read, on several threads. This machine has just read as much.
Each day also records a hash of its chunks' versions. Of a large series, only days with other versions are read and compared, so a corrected chunk is found in any year.
Versions only choose what is read. A refusal still needs other values, so a copy, a `touch` or an append is accepted as before.
The first version then read file by file until 256 MiB were spent. Where all days had new versions, it missed a whole distant year that the sample had found (independent testing, s55).
Files are now compared together, so a chunk that spans their years is read once, and beyond the nearest ones evenly spread days are.

**Cost.** A run without a cluster reads its input once more. Monthly means of 1.26 GB took 5.2, 5.6 and 9.9 s, against 3.3, 3.6 and 3.8 s with a sample, in a development build on a busy machine. With `series=` only the sample is taken.
After a copy or a rechunk, the nearest file's input is read whole, and 256 MiB of the others', before and after the job. A large source that is unchanged is no longer read outside the selection.

**What stays open.**

| Case | Why |
|---|---|
| A file that was written with a cluster records a sample. So a correction between its chunks passes, and a rechunked base period needs `series=`. | One client would read again what hundreds of nodes have read: hours for a job of 100 s, even if the job was served from the cache. Digests on the nodes would have to pass through receipts, checkpoints and caches. |
| A correction of some days of a distant year passes if much else was rewritten too, as in a copy, a rechunk or a single file. | Most versions are new, so only reading all earlier years would tell. That breaks the promise that a request reads only its own years. |
| A file of 0.7.0 records no values. | Only computing its period again would tell. The file has no plan, and one guessed from the new request would refuse a source that was packed anew, and any result that 0.8.0 corrects. |

Refusing whenever unrecorded chunks have new versions would close the first two. It would also refuse every copy, restore and append, which 0.7.0 promised to accept.

A series is also refused once the first file under its source's glob has another `experiment_id`. That is no bug: a scenario that continues a run cannot be told from one that replaces it, and `series=` settles it.

**Test.** In `tests/formats/test_netcdf_series_sources.py`, `test_any_corrected_day_of_a_large_input_is_noticed` and the tests around it. Each open case is an expected failure there.
