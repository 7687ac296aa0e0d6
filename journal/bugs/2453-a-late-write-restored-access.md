# 2453: A late write restored a revoked token or a withdrawn grant

Subsystem: Security, permissions and credentials

**Found by** the independent recorded check of the promises, a09.

**How it showed.** With CLUSTER on S3, the first copy of a retried PUT arrived after the withdrawal, and the user was admitted again for good.

**Cause.** A withdrawal restored the policy's earlier bytes, and so the entity tag that the late PUT named. A revoked token left nothing behind.

**Fix.** Each edit of the policy holds a random field (format 3), and a revoked token leaves an empty tombstone in the same listing.

**Test.** `test_a_repeated_write_restores_no_token_and_no_grant`.
