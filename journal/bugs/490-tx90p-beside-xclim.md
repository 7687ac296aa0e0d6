# 490: `tx90p` differed from xclim's: missing percentiles and leap years

Subsystem: Reductions, expressions and climate indices

**How it showed.** Three cases differed from xclim by days (a22): a day of the year without any value in the base period, a bootstrap whose base has no leap year, and a bootstrap by `"YS-JUL"`.

**Cause.** A comparison with a missing percentile was false, so the day was never warm. Outside the base, we spread 365 percentiles over 366 days for all years, and xclim's bootstrap does so only for leap years. For `"YS-JUL"` xclim swaps years that begin in July.

**Fix.** A day without a percentile is a missing day, also in the bootstrap's kernel, so its period is NaN; xclim interpolates. The bootstrap spreads percentiles year by year.

The third case stays. There xclim leaves the first half year of the base out of the bootstrap, and counts replicates in which nothing was swapped, because the partial years at the ends are too short to take a year's place. Those days are compared with percentiles that they are part of, which is the bias that Zhang's method removes. Its years from July are also not the sums of its own months, and ours are.

A second reader confirmed this in xclim 1.0.1's `build_bootstrap_year_da`. With a base of 2002 to 2005, two of the four replicates of each whole year from July are the base unchanged. For 2002-07, xclim counts 45 days without the bootstrap, 51 with it, and 55.3 as the sum of its own months, which is our number. A gap in one cell's base makes only that cell's periods with those days NaN; all others equal xclim's.

**Test.** `test_a_year_is_missing_if_one_of_its_days_has_no_percentile`, `test_a_bootstrap_without_a_leap_year_spreads_its_percentiles_only_for_leap_years`.
