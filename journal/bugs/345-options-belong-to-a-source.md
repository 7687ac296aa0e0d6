# 345: Two sources shared one set of storage options

Subsystem: Security, permissions and credentials

**How it showed.** With one bucket name at two endpoints, or `?version=1` and `?version=5`, both arrays had the second's values (h11).

**Cause.** Python kept one table of options for the process, and the last call won.

**Fix.** A lazy array's address carries its options, and the engine is started with those. One job cannot give one name two meanings, so two endpoints or two queries for it are refused; two sets of credentials or two signatures are not.
A source takes over earlier credentials for its bucket, but no endpoint. A running cluster never gets a query, so one that is more than a signature is refused there.

**Cost.** Those two refusals. A second source on a bucket with an endpoint of its own needs `storage_options` too.

**Test.** `test_urls_that_differ_in_their_query`, and those beside it.
