# 3053: A telescoping grid was NaN beyond its fine belt

Subsystem: Reductions, expressions and climate indices

**Found by** independent testing of [2505](2505-holes-were-filled.md), l02. It was never released.

**How it showed.** With steps of 0.25, twice 0.5, and then 1 degree, `"bilinear"` gave NaN for all rows of 1 degree.

**Cause.** Once a jump had not settled at once, every later long step counted as a hole.

**Fix.** Holes end where the steps last and change only gradually. If each step up to there is less than 2.5 times the one before, none is a hole. A short coarser part behind a real hole is asked about, as in [3052](3052-lone-rows-or-a-coarser-part.md).

**Tests.** The last four cases of `test_the_uneven_steps_of_whole_grids_are_no_holes`, and `test_a_hole_makes_no_holes_of_the_coarser_part_behind_it`.
