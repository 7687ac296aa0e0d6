# 681: Reopening DEST once a delete's signature has expired

Subsystem: Deleting and overwriting

Status: superseded by [880](880-no-delete-rests-on-time.md)

*Undone by [880](880-no-delete-rests-on-time.md): a slow store could lose a chunk of the next result.*

**How it showed.** Since [200](200-late-deletes.md), a `delete` or an overwrite that was killed or lost an answer in a bucket left DEST closed until `delete --force`. In 0.5.0 the same command finished.

**Cause.** Nobody could tell when the last request of a dead process had arrived.

| Option | |
|---|---|
| `If-Match` on a delete | On S3 a rerun's chunk has the same ETag. versitygw honours it on one delete, and ignores it in a bulk delete. |
| Copy a mark over each key, and delete that by its ETag | Two requests a chunk. A late copy puts a mark at a key that no manifest names any more: versitygw ignores `If-Match` on a copy. |
| A bulk delete that expires | A store checks the time when the head arrives. The body can follow at any time. |
| **One signed URL for each object, valid for 5 s** | Chosen. It has no body, and S3 and Azure both refuse it afterwards. |

**Fix.** The deleter signs a batch, writes a pending record whose name holds the expiry, checks the claim, and sends. Whoever finds such a record reads the store's clock from a new object, and removes the record 15 s after its expiry.
A paused deleter cannot sign afresh without a new record and a new check. If a whole batch is refused, as when its clock is behind, it doubles the lifetime.
Each deletion first tests that the store accepts a signed URL and refuses a forged one. If not, it deletes as before. Azure's tombstone is now a put with `If-Match`, which is tested too.

**Cost.** One request for each object, where S3 took 1,000 in one, and two more for each batch. After a kill the next command waits about 20 s.
The store is trusted to finish a delete within 15 s of accepting it, as it was already trusted to finish a copy whose source it has found.

**What remains.** GCS, and Azure with a SAS token, stay closed: most of their credentials cannot sign a URL. Their versions could fence a delete, but the emulator of GCS lacks the API through which it would be sent.

**Tests,** until it was undone. What is now `test_the_same_command_finishes_a_delete_that_was_killed_on_s3` passed. `test_a_new_coordinator_finishes_a_deletion_in_a_bucket` and `test_a_kill_in_a_bucket_leaves_no_mixture` needed no `--force`.
In `dest_reuse.rs` half the stores let deletes expire, with skewed clocks, and a mutant removed the record too soon.
