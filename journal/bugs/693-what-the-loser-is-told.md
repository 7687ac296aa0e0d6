# 693: The loser of two overwrites got untrue errors

Subsystem: Deleting and overwriting

**How it showed.** An overwrite in a bucket, alone or through a cluster, was held at each of its requests in turn while another one ran. DEST always ended as one whole result. But two errors were untrue:

| The loser said | Cause | Fix |
|---|---|---|
| A file "was committed, and has been lost since", and the result should be deleted. | The winner had deleted the hidden folder's result. A plain job said the same after a `delete`, of a DEST that may hold a sound result by then. | A publisher that misses a file looks at its claim first. |
| The store "has no put-if-absent". | That deletion had removed the probe's object between its two writes. | A store is refused only if a second probe fails too. |

**Cost.** A few more requests, only where one has failed already.

**Tests.** `test_an_overwrite_that_loses_its_hidden_folder_does_not_call_it_damaged` and `test_a_probe_that_another_overwrite_removes_does_not_make_a_store_unfit`.
