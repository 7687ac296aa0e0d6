# 3484: Points of a padded array needed far more memory than was planned

Subsystem: Reductions, expressions and climate indices

**Found by** the random programs, seed 620047 ([3084](3084-two-seeds-examined.md)).

**How it showed.** The plan said 42 MB, and half of the job fitted no node of 448 MiB.

**Cause.** The padding is one number, and a view that repeats it had a chunk for each repeat. One box thus read 81 chunks of a concatenation, and a reader reserves for each the stored size of the largest part's: 81 times 6 MB. The guess of 3084, that the padding is sized by the overhanging chunks, was half of it. The estimate looks at a few sub-shuffles, and none had the padding.

**Fix.** A view of a single number has chunks of 256 repeats.

**Test.** `test_a_thinned_stack_of_padded_overhanging_chunks_fits_a_small_node`.
