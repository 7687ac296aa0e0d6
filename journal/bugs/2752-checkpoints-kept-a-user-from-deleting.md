# 2752: A user could not delete a result that had checkpoints

Subsystem: Security, permissions and credentials

**Found by** independent testing of the operator's tools, f16.

**How it showed.** `delete`, `rm -r` and an overwrite failed with "Permission denied".

**Cause.** Only the nodes could enter the folder of checkpoints.

**Fix.** That of a token's job now has the result's own permissions. Its contents are encrypted and authenticated with a key that the user lacks.
The closed folder had also kept a user from making nodes read large indexes (2458), though not in a bucket. An index now begins with a tag over its id and its length, which is checked before the rest is read. That costs two small requests for each index.
The operator's checkpoints have no secret key, so such a job uses no folder in which a user may have written.

**Test.** `test_a_user_deletes_their_result_with_its_checkpoints`, which now has real checkpoints in place of a folder made by hand, and `test_a_users_job_goes_on_from_its_own_checkpoints_and_reads_no_lengthened_one`.
