# 278: `~` on unsigned integers failed

Subsystem: Reductions, expressions and climate indices

**How it showed** (c20). `~flags & 4` failed the job with a message about overflow.

**The cause.** `invert` was `-1 - a` for every type.

**The fix.** For unsigned types it is the greatest value minus `a`. For uint64 that lies beyond 2^53, so the job still fails, as for any such integer.

**The cost.** None.

**The test.** `test_unsigned_integers_can_be_inverted`.
