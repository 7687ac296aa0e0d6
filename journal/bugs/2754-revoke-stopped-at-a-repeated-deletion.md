# 2754: `token revoke` stopped at a repeated deletion

Subsystem: Security, permissions and credentials

**Found by** a lead of independent testing.

**How it showed.** When a deletion was answered with 404, as GCS and Azure do after a lost answer, the command failed, and the user's further tokens stayed valid.

**Cause.** Each token was deleted before the next got its tombstone, and any error ended the loop.

**Fix.** All tombstones are written first. They alone revoke, so a failed deletion fails nothing.

**Test.** `test_all_tokens_are_revoked_though_each_deletion_finds_its_file_gone`, with a proxy before S3.
