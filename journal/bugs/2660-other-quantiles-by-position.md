# 2660: Variables with other quantiles were joined by position

Subsystem: The Python client and the command line

**Found by** the random programs, seed 310390.

**How it showed.** In a Dataset of the quantiles 0.1 and 0.5 and of 0.5 and 0.9, `isel(quantile=1)` gave the median of one and the 90th percentile of the other.

**Cause.** The digest of such an axis covers only its length.

**Fix.** A Dataset with lists of quantiles compares the labels themselves. Changing the digest would have refused saved plans.

**Test.** `test_variables_with_other_quantiles_are_aligned`.
