# 523: Two queries of one URL shared cached data

Subsystem: Sources that change, resuming and upgrades

**How it showed.** After `t.nc?scale=1.0`, `t.nc?scale=5.0` was unpacked with the first file's `scale_factor`. Both files had the same size and Last-Modified, or the same ETag.

**Cause.** The engine knows an object by its address without the query, and a server's tags only tell apart the states of one whole URL.

**Fix.** Python names the selecting part of the query in the option `variant`, which the client mixes into each ETag. An object without an ETag then counts as recent, and is known by its bytes.
The whole query cannot be mixed in, since a new signature must resume.

**Cost.** Such an object is fetched again for each check, and its index is not cached.

**Test.** `test_two_queries_whose_files_have_one_size_and_one_time`.
