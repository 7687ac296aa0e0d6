# 3081: `reindex` filled a missing file, and `interp` refused the years beside one

Subsystem: Reductions, expressions and climate indices

**Found by** independent testing of [3051](3051-interp-and-roll-across-a-missing-file.md).

**How it showed.** `reindex(time=..., method="ffill")` repeated 30 June through the three months of a missing file. `interp(time=all).sel(time="2001")` was refused for a file of 2002.

**Cause.** Only `interp` was checked, and at once, before any later selection was known.

**Fix.** Both find the gaps as before. The result then passes through a mask that is true everywhere, and whose part in a gap is made of a count across that gap. The planner drops the parts that no selection needs, and refuses the others.
`reindex` may fill less than one usual step beyond a label, as from days to hours, and as far as a `tolerance` says.

It costs nothing more without a missing file. With one, it costs a `where`, so small integers become int64.
The refusal still comes at once if all new steps lie in gaps, if the points have several dimensions, or with twenty gaps or more. A list of points that is selected later can be refused for a gap between them.

**Tests.** `test_only_the_new_steps_within_a_missing_file_are_refused` and the one after it.
