# 962: A cache hit checks that its first and last input may be read

Subsystem: Caches and reuse

Status: superseded by [1163](../1163-every-chunk-is-checked-before-a-copy.md)

**How it showed.** A bucket denied the nodes an array's chunks, and its cached results and statistics were still served ([901](901-results-of-a-denied-source.md)).

**Fix.** Before a leader copies, it asks for one byte of the first and of the last input of its sub-shuffle, for each operand. A denial is handled as that of any read.

**What stays open.** A policy for single chunks between those two. Only a request for each chunk shows it, and that is a cold run's number of requests: 8,760 for an hourly year.
Statistics are promised to answer without reading the input, so that check would break a promise to keep one that was never made. The operator's grants bind either way.

**Cost.** Up to two requests for each operand of a copied sub-shuffle. None for files.

**Test.** `test_no_cached_result_is_served_whose_chunks_its_bucket_now_denies`. Its case of one chunk is expected to fail.
