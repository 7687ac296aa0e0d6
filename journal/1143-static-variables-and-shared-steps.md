# 1143: Static variables of several files are kept, and a shared step must agree

Subsystem: NetCDF, GRIB, Kerchunk and Icechunk sources

Supersedes the exception in 303.

**The problem.** A land mask that every file repeats was left out, with a warning. And where one file ended with the step that began the next, the earlier value won, with a warning.

**The choice.** Both are repeated values, and get the rule that other repeats had: all copies must be the same but for their packing, or the request is refused. The error names both files and
the first step that differs. Equal repeats lose nothing, so their warning is gone. HadGEM2-ES, whose files disagree about a December, must now be trimmed by its user, who knows which to keep.

| How to compare | |
|---|---|
| In each plan, as other repeats | 540 monthly files with a mask of 4 MB pass the limit of 512 MiB, and a sound archive is refused. |
| A hash in each file's index | Every first `describe` reads every mask, though few requests need one. |
| **A second index, of one variable's hashes** | Chosen. It is made only for a request that needs the variable, in parallel and in rounds, and is cached as the first is. Only copies whose hashes differ are compared by value, once for each pair of hashes. |

xarray's old default repeats a static variable along time. We keep one copy, as `data_vars="minimal"` does. GRIB's repeats are still compared in each plan.

**Tests.** `test_variables_that_every_file_repeats_are_kept`, `test_copies_of_a_static_variable_that_differ_are_refused`, `test_equal_copies_may_exceed_what_one_plan_compares`,
`test_other_values_for_the_same_times_are_refused`.
