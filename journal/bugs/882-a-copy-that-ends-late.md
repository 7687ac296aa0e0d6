# 882: A copy that S3 finished late replaced a chunk of the next result

Subsystem: Committing and verifying Zarr results

Status: superseded by [920](../920-copies-under-a-record.md)

*Continued in [920](../920-copies-under-a-record.md).*

**How it showed.** One of two gateways of versitygw stalled for 20 s in a copy, after it had opened the staged file. Its sender was killed, the result deleted, and another committed through the other gateway. The copy then replaced a chunk of that one, which `verify` reported as damaged.

**Cause.** Publishing in a bucket is fenced by removing the copy's source. That stops a copy that has not begun. [The guarantees](../../docs/guarantees.md) assume that a copy is atomic, and this server's is two steps.

| Option | |
|---|---|
| `If-None-Match` on the copy | versitygw ignores conditions on a copy, and the key may be free when the copy ends. |
| A [pending record](201-late-publishing.md) for copies, as for Azure's uploads | It would close the hole. But every node that is killed while it publishes on S3 would leave a result that only `delete --force` removes. Not attempted yet. |

**Still open.** It is a known issue.

**Test.** As an expected failure, `test_a_copy_that_the_store_finishes_late_replaces_no_chunk`.
