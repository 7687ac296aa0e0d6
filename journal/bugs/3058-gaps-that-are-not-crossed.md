# 3058: A missing file was refused though it was filled in, or not selected

Subsystem: Reductions, expressions and climate indices

**Found by** a lead from testing [2711](2711-a-gap-under-other-labels.md), and independent testing of sources, l04. Neither was released.

**How it showed.** A sum of `concat([before, late_file, after], "time")` was refused for the gap that the late file fills. So was a list of whole years, for a gap in a year between them.

**Cause.** Only the first and the last step of an axis were compared with the gap.

**Fix.** A concatenation closes a gap if its parts read steps from sources that leave none missing there. They must be in order, each once: at first another member that was pooled along time filled it too (independent testing, m52). Padding with NaN does not. A gap that `combine_first` fills still needs the option.
A list of whole years ignores a gap in another year that has some steps. Any other list does not, since a mask of all Marches would lack one without a trace. Nor is a wholly missing year ignored: by positions, leaving it out is the same as selecting everything.

**Tests.** `test_a_gap_that_a_concatenation_has_filled_is_none` and `test_a_gap_in_a_year_that_is_left_out_is_not_crossed`.
