# 418: The result cache filled CLUSTER's bucket, so no lease could be written

Subsystem: Memory and disk budgets

**How it showed.** With CLUSTER in a bucket whose quota the result cache had used up, no lease could be written, and so nobody was there to evict (K6).

**Cause.** Only volumes made their caches give way.

**Fix.** If a record is refused because the bucket is full, its writer evicts cached results, oldest first, until the write succeeds.
S3 has no code for that, so we match those of Ceph, MinIO and versitygw, and the status 507. Evicting on any lasting error would empty the cache in every outage.

**Cost.** Evicted results are computed again.

**Test.** `test_the_cache_gives_way_to_a_lease_in_a_full_bucket`, with a proxy that answers as Ceph does.
