# 667: Booleans with an empty period were added as booleans

Subsystem: Reductions, expressions and climate indices

**How it showed.** With `flags = x.resample(time="2D").all()` over a gap, `flags + flags` was 1 where xarray has 2 (seed 30304). `np.exp(flags)` had the digits of float16, and `flags - flags` was refused.

**The cause.** xarray makes floats of the whole array, to have room for NaN. The engine's booleans have that room, and stayed booleans.

**The fix.** Before arithmetic or a comparison, Python follows an operand's type back to its grouped extremes. If one may be of booleans, it asks the engine whether it is, and whether
a group is empty. The operand is then converted to float64. Converting at the reduction would be simpler, but would refuse `flags & land` and `~flags`, which work.

**The cost.** Arithmetic on `any`, `all` or another grouped extreme of booleans reads the source's metadata when it is written.

**The tests.** `test_booleans_with_an_empty_period_add_up_as_numbers`, `test_other_booleans_still_add_as_booleans`, `test_booleans_with_an_empty_period_can_still_be_combined`.
