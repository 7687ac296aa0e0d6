# 245: A rerun reported `committed` over a damaged chunk

Subsystem: Sources that change, resuming and upgrades

**How it showed.** With one bit flipped in a published chunk, the same command exited 0, and a mean read 6 for 3 (a11).

**Cause.** A resume compared only the lengths of what earlier jobs had published.

**Fix.** The leader that finds an earlier job's manifest also compares the checksums of its files, within its memory for copies.

**Cost.** A resume reads all that is committed of the result, once, on one node for each sub-shuffle.

**Test.** `test_a_damaged_chunk_is_never_reported_as_committed`.
