# 271: The maximum of booleans in an empty period read as True

Subsystem: Reductions, expressions and climate indices

**How it showed** (c08). A day without data read as True after `flag.resample(time="D").max().shift(...)`.

**The cause.** The engine knew that booleans may be missing only by a marker from Python, which does not know the types of a source.

**The fix.** The derivation of a reduction says whether it reduces booleans, and the marker is gone.

**The cost.** A comparison of such an extreme is stored as 0 and 1.

**The test.** `test_a_period_without_stored_booleans_is_nan_after_a_map`.
