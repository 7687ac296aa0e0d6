# 3155: A forged checkpoint could reach the result cache

Subsystem: Security, permissions and credentials

**Found by** the list of known bugs, S5.

**How it showed.** By reading: the key of the operator's checkpoints has no secret. Whoever could write their DEST in a bucket could forge one, and the result was then cached for all users.

| Option | |
|---|---|
| A secret of the cluster in the key | Another cluster, or a run without one, could no longer resume the job. |
| A signature beside the open key | The key can be read, so each piece would need a digest too, and work from another cluster would still have to be told apart. |
| **What may rest on such a checkpoint is not cached** | The forger is left with that DEST, whose chunks they can write anyway. |

**Fix.** In the operator's DEST in a bucket, an attempt is not cached if it was resumed, has been given a checkpoint, or has had an earlier leader, who may have given it one. Precomputed statistics exist only in the cache, so those attempts have no checkpoints there.
The cost is one more computation of such a sub-shuffle if it is asked for again, and a period's statistics begin anew if all their nodes leave. Users' checkpoints have a secret, and folders are private, so neither changes.

**Test.** `test_a_result_from_the_operators_checkpoints_in_a_bucket_is_not_cached`. It forges nothing, since the nodes cannot tell a forgery from their own.
