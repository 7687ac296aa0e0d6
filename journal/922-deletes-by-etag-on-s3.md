# 922: Conditional deletes by ETag on S3

Subsystem: Deleting and overwriting

Status: superseded by [1000](1000-late-requests-in-buckets.md)

**How it showed.** A bulk delete arrived late, and removed a file that a user had since written under a key of the deleted result ([915](bugs/915-a-deleter-that-wakes-without-a-claim.md)).

**Cause.** The pending record holds off only Gridshift's own jobs.

**Fix.** Files outside the bookkeeping are deleted as on Azure: the deleter reads their ETags, checks that its tombstone stands, and sends `If-Match`. Each deletion first tests that the store honours that.
Where it does not, a deleter that wakes and finds its tombstone gone now sends nothing.

**Cost.** Two requests for each object, where one took 1,000.

**What remains.** A file with the very bytes of the deleted one, and stores that ignore the condition or whose credentials cannot sign a URL.

| Option | |
|---|---|
| An ETag for each object of a bulk delete | versitygw ignores it, and `object_store` cannot send it. |
| Deleting a version by its id | It would destroy the copy that a versioned bucket is meant to keep, and bring back the version before it. |
| First replacing the object with a unique one | That request can be late too, and has only the same ETag to go by. |

**Why a killed deleter still closes DEST.** In a bucket without versions, an object that is written again with the same bytes differs in nothing that a delete can name. Nearly every next result has such objects: its coordinates.
A request that is held on its way and one that was never sent leave the same bucket. So whoever reopens DEST for the second would lose data to the first.
The same holds for a killed publisher on Azure: its put-if-absent succeeds whenever the key is free, and no condition can name another object ([682](bugs/682-stopping-a-publisher.md)).
The way of [920](920-copies-under-a-record.md) could reopen DEST where each request is seen to have arrived. It was not tried for deletes or uploads.

**Tests.** `test_a_late_delete_on_s3_spares_what_a_user_has_written_since`, and as an expected failure `test_a_late_delete_on_s3_spares_a_file_that_a_user_has_restored`. In `dest_reuse.rs` S3's deletes compare bytes.
