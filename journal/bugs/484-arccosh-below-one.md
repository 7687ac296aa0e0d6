# 484: `arccosh` below 1 was not NaN

Subsystem: Reductions, expressions and climate indices

**How it showed.** `arccosh(-7710)` was -10.57 (j01).

**Cause.** libm 0.2.16 looks at the exponent and not at the sign.

**Fix.** Below 1 the result is NaN.

**Test.** `test_no_number_below_one_has_an_arccosh`.
