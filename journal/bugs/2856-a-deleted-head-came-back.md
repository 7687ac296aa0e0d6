# 2856: A repeated put brought back the head of a deleted repository

Subsystem: Committing and verifying Zarr results

**Found by** independent testing of stored results under faults, v05, and the list of known bugs, X19.

**How it showed.** After `delete`, a gateway repeated the puts of `repo`. The next run built on a head whose snapshots were gone, or failed for good.

**Cause.** The first head was a plain put-if-absent, which succeeds again once its key is free. Each later swap names the bytes of the one before.

**Fix.** In a bucket the first head is staged and moved, like a chunk, which no repeat can do again. That takes four more requests, once. Where Azure refuses to copy blocks, the head is sent, and can still come back.

**Test.** `test_repeated_requests_bring_back_no_deleted_repository`.
