# 686: A gateway's 500 or 503 was taken for the store's own answer

Subsystem: Committing and verifying Zarr results

Status: superseded by [1000](../1000-late-requests-in-buckets.md)

**How it showed.** A proxy answered a delete with 500 or 503, and passed it on later. `delete` left DEST open, the same request was committed there again, and the delete then removed its chunks.

**Cause.** Every 500, 503 and 507 counted as the store's own ([925](925-an-answered-error.md)). But gateways send those too, also when they have lost a connection that has carried the request.

| Option | |
|---|---|
| No server error counts as an answer | That is what 925 undid. A cancel closes DEST on versitygw, and a store that fails one write in 10,000 closes that of most large results. |
| Waiting until the request is seen to have arrived | One that the store has really dropped never arrives. |
| **An error counts only if it has the store's request id, its error document, or S3's status line `503 Slow Down`** | Chosen. |

**Cost.** A gateway's 503 to a publishing or deleting request closes DEST, as its 502 does, even if it never passed the request on. The job still finishes.
A staged file is written again under a new name after such an error, so a gateway that refuses the first write of every name fails the job.
At first that held for `503 Slow Down` too, and `test_transient_errors_are_retried_and_only_wanted_chunks_fetched` failed. The test is unchanged.

**What remains.** A gateway that answers in the store's own words, as one does that speaks S3 on both sides. Its sender sees the very bytes, and the very bucket, that the store's own failure gives.
Distrusting every error would not be enough either: a gateway that repeats a request by itself passes on the second attempt's success while the first goes on. So [the guarantees](../../docs/guarantees.md#what-is-assumed) assume that a write does nothing after its answer.

**Tests.** `test_a_delete_that_outlasts_a_gateways_error_spares_the_next_result`, whose last case is expected to fail, and `test_a_repeated_copy_does_not_pass_for_one_without_an_answer`.
The tests that play a store's error now send its document. They sent an empty body, as a gateway does.
