# 3603: `token revoke` and `allow` harmed a cluster that still ran 0.7.0

Subsystem: Sources that change, resuming and upgrades

**Found by** independent testing of upgrades, r03.

**How it showed.** The revoked token went on working, as that of a user without a name. After `allow`, every user's job was refused.

**Cause.** 0.7.0 read the tombstone `+HASH` as a token, and cannot read the policy's new format. Neither command looked at the nodes' version.

**Fix.** A tombstone is named `HASH.revoked`, so revoking works under either version. `allow` changes nothing while nodes of another version run.

**Test.** `test_a_revoked_token_leaves_no_file_that_an_earlier_release_takes_for_one` and `test_grants_are_not_changed_under_nodes_of_another_version`.
