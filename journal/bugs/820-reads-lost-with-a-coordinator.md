# 820: A new coordinator forgot the reads for precomputed statistics

Subsystem: Lost nodes, stragglers and coordinators

Status: superseded by [1161](../1161-bytes-read-counts-lost-attempts.md)

**How it showed.** `test_promises_hold_and_forgeries_are_caught[precompute]` failed once, with "the old answer was never in the cache".

**Cause.** There were two. What a job reads to precompute is in no manifest, so a new coordinator did not know of it: a job that had
shown 1,096 chunks read ended with 365. And the user in the test took `input_chunks == 0` for a copy from the cache, while the checker asks
for `sub_shuffles_reused > 0`. If the coordinator changed between precomputing and the job's end, the user stopped trying too early.
The failed run's record was not kept, so this is the one way that we found for it to fail, and the miscount was reproduced alone.

**Fix.** The job's record holds the costs that no manifest does, and is saved after each precomputation. The user and the checker share
one rule, `has_reused`. The checker is unchanged, and the user tries until it is met.

**Cost.** Job format 5, and one write of the record for each precomputed year.

**Test.** `test_a_successor_counts_the_reads_that_made_statistics`.
