# 3052: `regrid` guessed whether long steps are gaps

Subsystem: Reductions, expressions and climate indices

**Found by** the work on [2505](2505-holes-were-filled.md). An earlier fix was undone ([2650](2650-lone-rows-were-filled.md)).

**How it showed.** Islands of one row at equal distances gave values to the sea between them.

**Cause.** They have the labels of a grid with a coarser part, such as a sponge, and that was assumed.

**Fix.** Only the user knows. If steps abruptly become three or more times as long, and stay so for up to seven steps, the weights are worked out both ways. Unless they are equal, `regrid` asks for `long_steps="cells"` or `"gaps"`, and `regions` for areas.
They are equal if bounds join the cells, or if no new cell lies there. A sponge without bounds now needs that argument, which the command line lacks: there it needs bounds.

Nothing is asked about a step that only doubles, since single rows are bridged anyway. Nor about rows that are all equally far apart, but for one shorter step: those are what a stride gives (z06, z07), and are a grid of that step whoever made them.
The same goes for eight or more even steps. At first those were asked about too, which refused an ordinary ocean grid with a fine belt (the control of l02).

**Tests.** `test_nothing_is_filled_between_evenly_spaced_lone_rows` and the one after it. The sponge of `test_a_sponge_or_a_thinned_grid_has_no_stripes` now passes the argument, and the test has a sponge of doubled steps that needs none.
