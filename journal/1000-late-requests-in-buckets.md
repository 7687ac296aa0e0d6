# 1000: Late and repeated requests in a bucket: every write is an upload that a deletion revokes

Subsystem: Deleting and overwriting

Supersedes [682](bugs/682-stopping-a-publisher.md), [686](bugs/686-a-gateways-error.md), [920](920-copies-under-a-record.md), [922](922-deletes-by-etag-on-s3.md), [925](bugs/925-an-answered-error.md) and [926](bugs/926-a-stopped-coordinators-copies.md),
and [200](200-late-deletes.md) for every bucket that can delete by version.

**The problem.** A delete or a copy that arrived late struck the next result, or a file that a user had restored. Version 0.6.0 counted the requests without an answer and kept DEST closed while there were any.
That needed a guess about whose answer an error was, could not see a gateway that repeats a request, and left DEST closed after a kill. Five tests were expected to fail.

**What the earlier proofs missed.** They argued that a request on its way and one that was never sent leave the same bucket. That is false for a request that needs something in the bucket to succeed.
A multipart upload can be completed once, is visible in a listing before that, and can be aborted by anybody.

| Option | |
|---|---|
| The claim's id in the bytes, as a trailing zstd frame or a gap in a shard | Not built. Chunks without a codec and Blosc's have no place for it. A deleted DEST would have to remember that it was used, so `delete` would leave a file. It does nothing about a late copy, or a restored file. |
| A copy with `If-None-Match` | versitygw 1.8.0 ignores the condition. And the key is free after a deletion. |
| `object_store`'s copy in parts | It has no step between the part and the completion in which to check the claim. |
| Replacing an object by a unique one with a put, and deleting that | The put can be late too (922). |
| One listing of uploads for all of DEST | MinIO lists only the uploads of an exact key, so it would miss them without an error. |
| **Every write at a shared key is an upload that a deletion revokes** | Chosen. |

**Publishing.** The publisher opens an upload with the file's content, checks the claim, and completes the upload if the key is free. A deleter writes the tombstone, and then revokes the uploads to each key.
At least one of the two sees the other. On Azure an upload is a set of uncommitted blocks, which any other commit discards. On GCS it is a copy that names its source's generation.

**Deleting.** Azure and GCS have a new version for every write, and the delete names it. On S3 the deleter first replaces the file by a *marker* of random bytes, through such an upload, and the delete names the marker's ETag.
It opens that upload only while it sees the file, and a key is finished only once no upload is listed after the file has gone. So no marker outlives the deletion. No chunk's bytes change, whatever its codec.

**Sending these requests.** Signed URLs needed a key. Now `object_store` prepares a HEAD request, and the HTTP layer sends the wanted request with its address and credentials. So SAS tokens and GCS work too.

**Cost,** in requests for each file on S3: publishing takes 4 for 1, and deleting 10 for 2. Azure publishes with 3 for 2. Files above 5 GiB are now copied inside S3, and no longer pass through a node. It was not timed.
Deleting on S3 needs the permissions to list and abort multipart uploads. The first version found that out only after its tombstone, and then could never finish. It now asks first, and `--force` does without.

**Tried on the servers.** versitygw honours both conditions of a completion, and answers a repeated or aborted one with success, without writing, if the key holds any object. So no step takes that answer for proof that its claim stands. Azurite discards uncommitted blocks at a commit, but keeps them at a delete, so the marker is used there too if a key has any.
GCS was tested only against a model of its documents (`tests/support/servers/gcs.py`).

**What the simulation found.** The first test of a store's deletes wrote an object twice. A repeat of the first write restored its ETag, and the store passed for one that deletes by name. The test now names a version that never existed.

**What remains.**

- A server that ignores a delete's condition is still closed by a pending record, now after any failed delete. No error is judged.
- versitygw neither lists nor aborts an upload whose completion it has begun (tried, with the completion held by `strace`). It tests the condition again at the end, so that completion replaces nothing.
  But if it stalls for longer than a whole deletion, its file appears at a free key, and the next job is refused or fails at it. The pending record of 920 covered that case. A record of upload ids could too,
  but `NoSuchUpload` and an absent key are also what a second or a killed deleter finds, so DEST would close after those again.
- On Azure, a gateway that repeats both a block and its block list after the deletion puts that file at a free key. It replaces nothing, and the next job fails at it.
- A longer search of `dest_reuse`, beyond the test's 8,000 seeds, found two more. Seed 9242: a repeated request brings a deleted claim back, a second deleter gives it a tombstone with the same id,
  and a paused deleter then removes a file that a user has restored with the very same bytes. A random number in each tombstone, which a deleter remembers, should end that. Seed 91077: on Azure, racing deleters leave a marker at a free key.
  It holds no data, and the next job names it.

**Tests.** `test_late_steps.py`, on all three kinds of bucket. `dest_reuse` models each store's uploads and versions, repeats requests after their answers, and has eight planted bugs.
