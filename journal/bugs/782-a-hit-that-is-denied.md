# 782: The local cache served a chunk that its bucket denied

Subsystem: Caches and reuse

**How it showed.** A bucket's policy allowed listing and no longer reading, and a job still got its chunks.

**Cause.** A hit was checked against a listing alone.

**Options.** A sample of the chunks misses a policy for a few keys. A HEAD request misses a proxy or a key service that denies only the data.

**Fix.** Before it uses hits, a reader asks for one byte of each object behind them. If that is denied, or keeps failing, it reads those chunks from the store, which gives the usual error.
Files need no check, since a change of permissions changes their version.

**Cost.** One request for each object of a round of hits. A store that is limited by its requests, and not by its bandwidth, gains little from the cache now.

**Test.** `test_the_local_cache_serves_no_chunk_that_its_bucket_now_denies`. The tests of the cache no longer count a request for the first byte as a chunk that the store sent.
