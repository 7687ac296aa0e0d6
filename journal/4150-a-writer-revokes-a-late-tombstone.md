# 4150: A writer revokes the tombstone of a killed deletion

Subsystem: Deleting and overwriting

**The problem.** A deletion begins by replacing one version of the claim with a tombstone. If it is killed with that write on its way, the result is still sound. A resume, an update, an edit and the overwrite of a repository all keep the claim, so the write still matches after they have reported success. Gridshift then calls the confirmed result partly deleted, and advises finishing that.
The sweep found it for a repository's overwrite ([3981](bugs/3981-what-the-sweep-of-dest-found.md)). A test shows all five kinds of write on 0.8.0.

| Option | Verdict |
|---|---|
| A tombstone counts only if no revision has come since | Every reader of the claim, Python too, would need a second record. A repository's edit makes no revision. |
| Every writer gives the claim a new version | By count, seven more round trips for every repeat on S3. GCS takes one write a second to an object, and a hundred users repeat one request. |
| On S3, only abort the uploads to the claim's key | It does not stop a completion that has stalled in the server, and a job may lack the permission. |
| A writer that finds a deleter's intent refuses | A late intent would condemn the result in the same way. |
| **The deleter records an intent first. A writer that finds one gives the claim a new version.** | Chosen. |

The intent has been answered before the tombstone is sent, so a writer that starts later sees it. A late intent is harmless. It stays until the result is deleted, because removing it would race with the next deleter.
The new version is written by the same compare-and-swap as a tombstone, with a new nonce, so its `ETag` differs on S3 too. Whoever has swapped also aborts the other uploads to that key, for servers that ignore conditions.

A deleter that was only paused now finds a live claim with another nonce. It used to try again. Now it stops and says so, since the result is no longer the one that it was asked to delete.

**Cost.** On S3 a deletion has two more requests and round trips, and one elsewhere. A job or an edit of plain Zarr sends one more request, beside a listing that it makes anyway. A repository's edit has one more round trip in each of its calls.
After a killed deletion, each later write renews the claim, and a Dataset that was opened before raises `ResultReplaced` even if that write changed nothing.

**Not covered.** The killed deletion of 0.8.0, which records no intent. A commit of Icechunk's own package, which knows no claim. On a file system a killed process sends no late rename.

**Tests.** All 724 cases of `delete/icechunk/s3` pass, and the planted bug `a-late-tombstone-is-not-revoked` leaves out the intent. `test_the_tombstone_of_a_killed_deletion_spares_a_later_write` has the five kinds of write.
