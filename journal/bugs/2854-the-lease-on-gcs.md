# 2854: The default `--silence` wrote the lease faster than GCS allows

Subsystem: Committing and verifying Zarr results

**Found by** the review against outside services (P9).

**How it showed.** By reading: GCS allows one write a second to an object, and the lease was written twice a second.

**Cause.** The lease is written eight times in each `--silence`, whose default was 4 s for every store.

**Fix.** The default is 8 s if CLUSTER is on GCS. A lost node is then noticed 4 s later.

**Test.** `a_node_on_gcs_writes_the_lease_once_a_second`.
