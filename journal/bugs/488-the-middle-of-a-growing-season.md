# 488: `gsl` compared `mid_date` as text

Subsystem: Reductions, expressions and climate indices

**How it showed.** `gsl(mid_date="7-1")` was 0 everywhere (d14).

**Cause.** The date was compared as text, and a year without it counted 0.

**Fix.** It is parsed, and refused unless every year has it.

**Test.** `test_the_middle_of_a_growing_season_is_a_day_of_every_year`.
