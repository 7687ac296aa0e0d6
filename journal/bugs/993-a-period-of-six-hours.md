# 993: `sel` by a `Period` of six hours or three months was refused

Subsystem: Selections, labels and coordinates

**How it showed.** [Journal 989](989-periods-of-pandas.md) refused a `Period` of `6h` on six-hourly values, one of a business day, and one of three months as the start of a slice. 0.5.0 answered those rightly.

**Cause.** Their text is not their span, but selects the same steps.

**Fix.** On NumPy's dates in ascending order, such a period becomes its first and last instants, or its only label.

**Cost.** It is still refused with a `method`, on descending dates, and in a model's calendar, whose months end on other days than those of pandas.

**Test.** `test_a_period_of_pandas_selects_its_own_span_or_is_refused`, which now asks for the span where it asked for a refusal.
