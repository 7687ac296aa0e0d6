# 992: A saved plan of an index was refused on other whole years

Subsystem: Reductions, expressions and climate indices

**How it showed.** After [journal 985](985-the-days-of-an-index.md), a saved plan of `climate.su` was refused on another model's days, and a lazy one on a source that had grown by a year. 0.5.0 answered both rightly.

**Cause.** The plan asked for the same labels, though it needs only what Python had concluded from them.

**Fix.** The engine checks those conclusions: one step for each day, and without `skipna` whole periods. They travel as a coarser digest, such as `days 1`, so no stored type changes.
The base period of `r95ptot` is checked likewise, so that it stays a year or more.

**Cost.** A plan that was made for a part of a period holds which periods are whole, and still needs the same labels. So do `gsl` and the percentiles by day, as before.
A plan for whole years is refused on a part of one, even if it selects only whole ones afterwards.

**Tests.** `test_a_saved_plan_of_an_index_runs_on_other_whole_periods` and `test_an_index_is_refused_once_its_source_has_lost_most_of_its_base`.
With `skipna`, `test_an_index_is_refused_once_its_source_has_other_days` asked to refuse 40 days, whose answer is right. It now takes every other day.
