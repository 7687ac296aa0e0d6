# 788: nginx's ETags hid a change within one second

Subsystem: Sources that change, resuming and upgrades

**How it showed.** nginx makes its ETag of a file's size and its time in whole seconds. A chunk was read, and replaced within that second. Both caches kept the old values for good.

**Cause.** Journal [352](352-objects-without-etags.md) trusted every ETag. Only a bucket promises a new one for new bytes.

**Fix.** An object on a web server is recent by its Last-Modified, whether or not it has an ETag. One with an ETag and no time is still trusted.

**Cost.** Such objects are fetched again for each check while they are recent. What 0.5.0 committed from such a server is not resumed, as in [963](963-old-results-of-unreliable-times.md), unless its ETags are [hashes](795-old-results-from-a-server-with-hashes.md).

**Test.** `test_a_chunk_that_is_replaced_within_its_last_modified_second`.
