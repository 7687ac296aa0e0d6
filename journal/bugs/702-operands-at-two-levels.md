# 702: Arithmetic on two pressure levels was labelled with one of them

Subsystem: Selections, labels and coordinates

**How it showed.** GRIB's `gh` at 500 hPa minus `t.sel(isobaricInhPa=850)` was labelled 850 hPa. The thickness between two files of one level each
was labelled with the first one's.

**The cause.** Python compared only the levels that were selected. The engine copied every scalar coordinate of the job's own source.

**The fix.** `describe` gives the label that a variable has in place of a dimension ([journal 307](307-grib-label-of-another-variable.md)), and Python compares it with the selected one.
The engine writes a scalar coordinate only if some array of the group is made from its source, and from none that has another value.

**The cost.** Equal labels in different units count as different, and are dropped.

**The tests.** `test_operands_at_two_levels_give_a_result_without_one`, `test_sources_at_two_levels_give_a_result_without_one`.
