# 673: `differentiate` beside an infinity gave NaN

Subsystem: Reductions, expressions and climate indices

**How it showed.** In a random program of seed 40003, `differentiate` along uneven labels was NaN where NumPy's is infinite.

**The cause.** The slope was a central difference plus a correction. An infinite value came into both, with opposite signs.

**The fix.** Each of the three values has one weight, as in NumPy.

**The cost.** Slopes along uneven labels may change in their last bits. That of a constant may be a rounding error in place of 0, as in NumPy.

**The test.** `test_the_slope_between_uneven_steps_is_infinite_beside_an_infinity`.
