# 485: Time units such as `Days Since` were taken for plain numbers

Subsystem: Selections, labels and coordinates

**How it showed.** With `Days Since 1990-01-01` or `days after`, `--sel time=1990..1991` took the days number 1990 and 1991 (j09).

**Cause.** Only units with `since` in lower case counted as dates, so the rest were plain numbers.

**Fix.** All of UDUNITS' spellings count as dates. As with other units that xarray does not decode, a request that needs their labels is refused, and any other runs.

**Test.** `test_years_never_select_the_numbers_of_times_in_another_spelling`.
