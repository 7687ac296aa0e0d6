# 276: A saved plan of a weighted mean kept the units of another archive

Subsystem: Plans and the planner

**How it showed** (c15). A plan of a weighted mean that was made for metres labelled millimetres as metres.

**The cause.** Python wrote the units of the day into the plan.

**The fix.** A map with `keeps_quantity` takes them from its last input, when the plan is bound.

`--weights` uses the same field, so its result has its variable's units too (j07).

**The cost.** Such requests have another hash.

**The test.** `test_a_saved_plan_takes_its_units_from_the_archive_that_it_reads`.
