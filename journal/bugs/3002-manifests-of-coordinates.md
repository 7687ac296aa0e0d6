# 3002: A garbage collection deleted the coordinates of a new snapshot, and an update did not mend lost manifests

Subsystem: Updates and edits

**Found by** independent testing of [2272](2272-collection-beside-a-resumed-job.md), y04, and its leads.

**How it showed.** A collection had listed the manifests of a killed job. The resumed job committed, the deletions arrived, and the snapshot had no coordinates. Also, a resume or `--update` exited with 0 over a lost manifest of data, and a resume whose chunks had been collected advised `delete --force`, which removes the history.

**Cause.** A manifest's name was the hash of its contents, so equal labels got the name that had been listed. A manifest of data that the tip named was taken to be there.

**Fix.** The last 4 bytes of the name of a coordinate's manifest are random, unless the tip has one with the same first 8. Nodes are compared by those 8, which the names of 0.7.0 have too. Each manifest that a commit shares with its parent is looked for, and written again if it is absent or has another length. That costs one request for each. The error for a chunk or a manifest of a repository advises `--update`.

**Tests.** `test_a_collection_that_has_listed_manifests_spares_a_resumed_job`, `test_a_run_mends_a_repository_that_has_lost_its_manifests` and `test_a_resume_whose_chunks_were_collected_does_not_advise_a_deletion`.
