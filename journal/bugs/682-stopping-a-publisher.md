# 682: SIGTERM during publishing closed DEST on Azure

Subsystem: Committing and verifying Zarr results

Status: superseded by [1000](../1000-late-requests-in-buckets.md)

**How it showed.** On Azure, a node that got SIGTERM while it published left a result that only `delete --force` removed.

**Cause.** The process exited with uploads on their way, so their pending record ([201](201-late-publishing.md)) stayed.

**Fix.** A process finishes the work that is under such a record before it exits, and begins no more. The node has left its cluster by then.

**Cost.** It exits up to 20 s later.

**What remains.** A node that is killed, or loses an answer, and a coordinator that is stopped while it publishes for a job that has ended. These were tried against Azurite:

| Option | |
|---|---|
| Stage blocks, check the claim, and commit the list, since deleting a blob drops its staged blocks | Azurite commits the late list after a delete, and after another put. |
| Put Blob From URL | Azurite does not have it. |
| Copy Blob From URL, which is fenced by its source | It works there. But we found nothing that says what Azure leaves at the target if the source goes during the copy, as it does when two nodes publish. The other copy leaves an empty blob. |
| An upload that [expires](../681-deletes-that-expire.md) | Its body can arrive at any time after its head. |

**Test.** `test_a_node_that_is_stopped_leaves_no_dest_on_azure_closed`.
