# 983: A saved plan of an index ran on an archive with other units

Subsystem: Plans and the planner

Status: partly superseded by [774](774-units-of-a-plan-in-another-spelling.md)

**How it showed.** A plan of `climate.su` was saved for an archive in K. On one in degC it counted no summer day, with status 0.

**Cause.** The plan held 298.15, and only Python compared the units, as it started a job itself.

**Fix.** A scan may list the units of its variables, which are compared wherever its source is opened. `plan()` writes them for the requests that Python checks: those with a function or with stated units.

**Cost.** Such a plan is also refused if it would not have minded, as with `kelvin` for `K`. Plans that 0.5.0 saved list no units, and nothing can tell what they meant.
A logical plan travels as text, so no message has changed.

**Test.** `test_a_saved_plan_of_an_index_runs_only_on_its_units`.
