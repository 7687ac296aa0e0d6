# 2766: The shared cluster's token shut its user out of their own

Subsystem: Security, permissions and credentials

**Found by** independent testing of launching, w05.

**How it showed.** With `GRIDSHIFT_TOKEN` set, a job on the user's own Dask cluster failed after 20 s, and blamed the network.

**Cause.** The environment's token went to every cluster.

**Fix.** It is not used for a cluster that has never had a token, and whose keys the account can read. That gives nobody a right that they lacked. A revoked token leaves a tombstone, and so is still refused.

**Test.** `test_another_clusters_token_in_the_environment_shuts_nobody_out_of_their_own`.
