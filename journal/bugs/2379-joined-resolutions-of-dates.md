# 2379: Aligned dates kept their own resolution

Subsystem: Selections, labels and coordinates

**Found by** independent testing of the fixes, r03. It came with [2356](2356-resolution-of-dates.md), and was never released.

**How it showed.** `(weights * x).integrate("time")` was 1,000 times too small if the weights had a part of the dates, in microseconds.

**Cause.** An operand whose labels equalled the joined ones got their type only if they were numbers.

**Fix.** Dates get it too, and so does a variable that is taken from a Dataset.

**Test.** `test_dates_of_two_resolutions_are_joined_in_xarrays` in `tests/api/test_label_types.py`.
