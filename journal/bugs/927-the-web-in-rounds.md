# 927: Comparing a large web source with DEST timed out

Subsystem: Deleting and overwriting

**How it showed.** An overwrite from a large, unrelated archive on the web failed, where 0.5.0 did it.

**Cause.** One subprocess asked for every chunk ([921](921-every-chunk-on-the-web.md)). It has a minute, which at 100 ms for a request is 19,000 chunks, and for a token's holder 5 s of processor time.

**Fix.** A subprocess compares 4,096 inputs, and the next one plans again and goes on from there.

**Cost.** The request is planned once for each round. The protocol's version is raised.

**Test.** `test_a_large_array_on_the_web_is_compared_by_one_planner_after_another`.
