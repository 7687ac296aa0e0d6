# 985: A saved plan of an index counted hours or partial years

Subsystem: Reductions, expressions and climate indices

Status: partly superseded by [992](992-an-index-on-other-whole-years.md)

**How it showed.** A plan of `climate.su` was saved for two whole years of days. On an archive that ends in May it gave 135 summer days for that year, and not NaN.
On six-hourly values it gave 1,460. A lazy index did the same if its folder gained a file before `compute`. All ended with status 0.

**Cause.** Python checks that the steps are days, and finds the periods that are not whole. If all were whole, nothing of that reached the plan.
[Journal 983](983-units-of-a-saved-plan.md) had done this for the units alone.

**Fix.** Every index checks the digest of its days where it groups them, as a selection by a list does. The stages are the same as before.
`NAME_{year}.nc` looks past that check, so a source that has grown can still add a year to the anomalies of an index.

**Cost.** An index is also refused on other times that would have done, such as other whole years. Those with a percentile already were. Plans that 0.5.0 saved check nothing.
[Journal 992](992-an-index-on-other-whole-years.md) takes most of that back.

**Tests.** `test_an_index_is_refused_once_its_source_has_other_days`, `test_a_saved_plan_of_an_index_counts_no_hours_as_days`
and `test_a_source_that_has_grown_adds_a_year_to_the_anomalies_of_an_index`.
