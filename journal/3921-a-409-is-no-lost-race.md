# 3921: A 409 is no lost race

Subsystem: Committing and verifying Zarr results

**The problem.** We read 409 as 412, and `object_store` reads it as "already exists". S3 sends it when another request to the key is under way, and then nothing was written.
With 409 on a tenth of the conditional writes, 3 of 25 jobs failed, and said that their result had been removed. Most writes recovered only because their caller looks at the key afterwards.

| Option | |
|---|---|
| Retry in each caller | Not built. The claim, the manifests, the lease, the policy and the cache would each need it, and `object_store` has by then merged the two meanings. |
| Report a transient error, and leave it to the usual retries | Not built. A deletion counts its attempts, and after a second one it must assume that the first may still arrive. That closes a DEST on some servers. |
| **Send it again in the HTTP layer** | Chosen. A refused write had no effect, so no caller needs to know. After 15 s it is a transient error, and never a lost race. |

Azure uses 409 for `BlobAlreadyExists` too, and gateways for a directory in the way. A list of the transient codes would miss one, and a miss gives the wrong answer.
So the list has the lasting ones, and any other 409 is retried. A miss there costs 15 s, and the error names the code.

**A completion on S3 is different.** Amazon says to begin the upload anew. It fails with `UploadConflict`, its upload is aborted, and the claim, the tombstone, the probe and each batch of moves open another. A deletion's next round does so by itself.
A move whose upload cannot be aborted stays recorded as in doubt, as after any other refusal, since a gateway's repeat could have caused the conflict.

The first version resent Azure's blocks too. But a directory in the way of a block gives a 409 whose code we cannot check here, and the job then failed. So a block also reports `UploadConflict` at once, and its writer looks for a directory before the next try.

The claim keeps its id for the new upload. [1003](1003-a-claim-is-written-only-once.md) forbids a second try when no claim stands, because the first may have lived and been deleted. Here the store has said that it was not written.

**Afterwards** none of the 25 jobs failed. The cluster simulation's bucket has the fault.
A trial in `dest_reuse` refused a quarter of the completions, beside its other faults. At least 6 of 300 seeds then ended with a guarded key, which refuses a later result with the same bytes. Probably a marker that was aborted after its conflict looked stalled to another deleter. That is not traced, and the trial is not in the suite.

## Advice that removed sound stores

"Choose another DEST, or remove this one" was the default advice of about 40 refusals, among them "is being overwritten by another command" and "already holds other data". The default now only says to choose another.
A record that vanishes under a job was called damage, with the advice to delete the result by force, though DEST may hold a new result by then. It now says to run the command again.
Only a result that is shown to be damaged, or one that the user is deleting, still gets the advice to delete it.
