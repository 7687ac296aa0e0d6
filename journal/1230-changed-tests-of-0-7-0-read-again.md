# 1230: The tests that 0.7.0 changed or removed, read again

Subsystem: Tests, simulation and outside checks

Kind: measurement

Somebody who had written none of them read the changes to the tests, checkers and planted bugs since 1d1c6d4b, as in [946](946-the-changed-tests-read-again.md). Only the tests that were restored were run.
No fault test has a wider time limit, a smaller workload, or fewer seeds. No `xfail` was added. Every test that `docs/guarantees.md` names exists.

## Weaker

| What changed | Verdict |
|---|---|
| `test_a_copy_that_the_store_finishes_late_replaces_no_chunk` is gone, and the simulated store completes an upload in one step. | **A protection of 0.6.0 is lost** ([1000](1000-late-requests-in-buckets.md)). A completion that stalls for a whole deletion leaves a file of the old result. It is a known issue without a test, and also a new assumption of the guarantees, which versitygw does not meet. |
| Half of `dest_reuse`'s stores ignored every condition but put-if-absent. Now a quarter ignore a delete's, and all honour a write's. | **Lost coverage.** The S3 client expects servers that ignore or refuse a completion's condition, and looks at the key first. No probe finds such a server, and no test races it. The guarantees now assume it away. |
| `dest_reuse` repeats no delete by name and no block of Azure, and has no other program in a store that deletes by name. | Exceptions to faults that are new, so nothing is lost. Each is a known issue. So were the seeds 9242 and 91077, which lie beyond the test's 8,000: see [1002](1002-leftovers-of-a-deleted-result.md). |
| Any failure of a random program that names `astype("float32")` passes for a refusal ([1182](1182-float32-sums-against-a-stored-threshold.md)). | **A new excuse.** Nothing checks that there was a near tie. It can hide a needless failure, and no wrong number. |
| A lost scalar of Zarr was an `xfail`, and is now asserted to read as 0. A new test asserts that a GRIB file loses a step. | **Wrong numbers that became limits** ([1203](1203-what-the-bytes-cannot-tell.md)). Each test shows that a sound input has the same bytes. The scalar's did not, and does now. |
| The `xfail`s of sound inputs that fail now assert that failure: -32767, a broken link, an auxiliary coordinate of zeros, omitted labels. | Nothing is fixed there. No number is wrong. |
| The labels -10, 0, 5, 20 in chunks of one left the list of those that are read, and joined no other. | They now fail. **Added** to the list of those that must be stored. |
| A changed function, or a changed file of one, was refused. Now only another `version=` is. | Deliberate, and in the changelog. Promise 17 still made the old claim, and **is corrected.** |
| The step "publishing" of `test_faults_at_commit.py` holds the completion, and no longer the copy. | **Restored** as a step of its own. A paused or killed node there harms nothing. |
| No test ran a function that loads its module with `importlib`. | **Restored.** The nodes run the module as it is now. |
| Property tests draw the same cases outside CI too. | Only `make search` now finds new ones. |

## As strict, or deliberate

| What changed | Verdict |
|---|---|
| Kills and late requests in buckets need no `--force`. The auditor's excuse for a closed DEST is gone. | Stricter, on more kinds of store. Two planted bugs went with their mechanism, and six are new. |
| Open jobs of earlier versions fail. | In the changelog. The fence and the restart are checked, and so are finished results of all six formats. |
| The random programs compare all coordinates and their order, and have lost their excuses for counts and static variables. | Stricter. Runs along times with an unclear step are no longer drawn. |
| Recorded results. | No chunk of data has other bytes. Documents differ, and so do the dimensions of two results of Python. |
| Extra bytes, shared steps, valid ranges, longitudes, missing weights, near ties and series of NetCDF files expect refusals. | Each has a row under "Upgrading". |
| A slice after `rolling` may read a halo for each sub-shuffle, and its tiles are compared by size and not by number. A cached repeat asks for a byte of each chunk. | Costs of changes that the changelog has. The bounds are still tight. |
