# 3051: `interp` and `roll` crossed a missing file

Subsystem: Reductions, expressions and climate indices

**Found by** independent testing of [2711](2711-a-gap-under-other-labels.md), z05 and z10.

**How it showed.** `v - v.roll(time=1)` subtracted 30 June from 1 August, and `interp` drew a line through a month whose file was missing.

**Cause.** A lag was recognised by the operands' first and last steps, which a roll leaves equal. Sparse weights were not checked at all.

**Fix.** Operands with the same span are compared step by step.
The planner does not read weights, so it could only refuse any interpolation with points on both sides of a gap. Python knows which pairs of steps it joins. For those with room for another step it plans a count, and halves the list while that is refused. That holds for times that are labelled with numbers too, which at first were missed (independent testing, m58). Points beside a gap, or on a label, pass.
That costs one more plan for an `interp` that falls in a long step. A `shift` or a `roll` by itself is a copy, and passes as before.

**Tests.** `test_a_difference_by_roll_crosses_no_missing_file` and `test_an_interpolation_bridges_no_missing_file`.
