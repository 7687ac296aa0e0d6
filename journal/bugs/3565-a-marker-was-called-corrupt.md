# 3565: A job on a result that was being updated called a chunk corrupt

Subsystem: Lost nodes, stragglers and coordinators

**Found by** independent testing of jobs under faults, p02.

**How it showed.** A job read a plain Zarr result during the last step of its update. It failed with `corrupt_input`, and told its user to restore a healthy chunk. A chained `--update` did not start again.

**Cause.** That step puts a [marker](2602-old-and-new-chunks-side-by-side.md) in each chunk's place, and a decoder's error ended the job at once. Only a chunk that could be decoded had its version compared. A chunk that another program had half written met the same.

**Fix.** After such an error the leader looks at its source. If the chunk is a marker, it waits until that is gone and the inputs have been at rest for a second. If any input has another version than at first, it need not wait.
The sub-shuffle is then computed again, as after any replaced chunk. A marker that stays for 30 s fails the job with `source_changed`. A chunk that is really corrupt costs one more look at the inputs' versions before its job fails.

A marker that is replaced between its read and the leader's first listing of the inputs is still called corrupt, since nothing of it is left to see. That takes a read in the first moments of a sub-shuffle.

**Test.** `tests/faults/test_jobs_on_updated_results.py`, in which that last case is expected to fail.
