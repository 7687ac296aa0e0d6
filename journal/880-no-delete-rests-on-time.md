# 880: No delete relies on a timeout: conditional deletes, and a closed DEST

Subsystem: Deleting and overwriting

**How it showed.** Two gateways of versitygw served one folder, and one of them took 50 s to remove a file. Its deleter was killed. Through the other gateway the same `delete` ended after 20 s, and a new result was committed and verified. Then one of its chunks vanished.

**Cause.** [681](681-deletes-that-expire.md) reopened DEST 15 s after a delete's signature had expired. A store checks the signature when it accepts a request, and nothing bounds the work after that. It was only a shorter window.

| Store | |
|---|---|
| Azure | Every write has a new ETag. The deleter reads each object's ETag, checks the claim, and deletes with `If-Match`. That is a fence, so there is no record and no waiting. Each deletion first tests that the store spares an object which was written again with the same bytes. |
| S3 | A rerun's chunk has the same ETag, so `If-Match` is no fence. DEST stays closed after a killed deleter, as in [200](200-late-deletes.md), and deletes are sent in bulk again. |

A deletion that also removes late uploads keeps its pending record on Azure too, since the next result may keep such an upload, with its ETag.

**Cost.** On S3 a killed deleter needs `delete --force` again. On Azure each object takes two requests.

**Tests.** `test_the_same_command_finishes_a_delete_that_was_killed_on_azure`, `test_a_store_that_ignores_a_deletes_condition_is_sent_none`, `test_a_bucket_takes_no_new_result_while_a_delete_is_on_its_way`, and as an expected failure `test_the_same_command_finishes_a_delete_that_was_killed_on_s3`.
In `dest_reuse.rs` half of Azure's stores honour the condition, and carry out a delete at any time. A mutant skips the check of the claim.
