# 920: Pending records stop a late copy from reaching the next result

Subsystem: Committing and verifying Zarr results

Status: superseded by [1000](1000-late-requests-in-buckets.md)

**How it showed.** An S3 server stalled inside a publishing copy, and put an old chunk into the next result in that DEST ([882](bugs/882-a-copy-that-ends-late.md)).

**Cause.** Removing a staged file stops only a copy that has not begun.

| Option | |
|---|---|
| A condition on the copy | No probe can show that a store tests it when the copy ends, and the key may be free by then. |
| One record for a whole publishing | Every node that is killed then would close DEST. |
| **A record for each batch, which goes once its copies are seen to have arrived** | Chosen. |

**Fix.** Each batch of up to 128 copies has a pending record. It keeps out a new result, and nothing else: jobs finish and resume, and `delete` removes every file of the result.
While such a record stands, the tombstone and the manifests stay too, so that a file which arrives late is still known as the result's.

A file at its key proves that a copy has ended only if no other copy was sent there. So the process that filled the slot, or created the claim, is the *first publisher*. It lists a batch's keys in the record,
and sends each copy once: the HTTP client lets a copy be repeated only after a refusal. Anybody else, and the first after a lost answer, writes a mark before it copies. Whoever finds all keys of a record, and then no mark, removes the record.
A successor does that before it writes its own mark, and waits up to a second for it.
An owner that sweeps its late files used to publish too, if it found the manifest. That made a second publisher in healthy jobs, so it now removes only what the manifest does not name.

The tombstone was a copy too. In every bucket it is now a put with `If-Match`, as on Azure, or has a pending record where the store ignores that.
A streamed file gets its staged name by a copy, which is now repeated under another name if it gets no answer, so that it cannot bring back a source.

**Cost.** Two more requests and round trips for each batch, so a tiny job takes 28 round trips for 22, and a listing for each deletion. A node that is stopped finishes its copies first.
DEST stays closed to new results if a node dies between writing a record and sending its last copy, if a copy fails with a gateway's error ([925](bugs/925-an-answered-error.md)), or if a later publisher dies or loses an answer.
The documents that a job withholds always count as a later publisher's.
A job of three years that took 1.4 s on a local versitygw was killed at 76 random moments. Seven kills left a record, and one left DEST closed. A distant store has a longer gap between a record and its copies.

**Why that remains.** A copy that was never sent and one that has stalled leave the same bucket.

**Tests.** `test_a_copy_that_the_store_finishes_late_replaces_no_chunk`, `test_a_killed_node_whose_copies_have_arrived_closes_no_dest`, `test_a_repeated_copy_does_not_pass_for_one_without_an_answer`.
The first used to let a new job begin and then wrote the old chunk into its result, which nothing can survive. It now expects that job to be refused.
In `dest_reuse.rs` a copy takes two steps, and one request withholds its documents. A mutant ignores the mark.
