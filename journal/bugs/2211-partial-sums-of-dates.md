# 2211: An update could not reduce dates over all years

Subsystem: Updates and edits

**Found by** independent testing of stored results, c13.

**How it showed.** The job failed: "a partial_sum is a date that NumPy's nanoseconds cannot hold".

**Cause.** Each year's sum was checked as if it were a date.

**Fix.** Dates keep no partial sums. Exempting the sums would also have lost the check of their mean. An update of such a mean reads all years.

**Test.** `test_dates_are_reduced_over_all_years`.
