# 3012: Recovering a killed edit spoiled `.zmetadata`

Subsystem: Updates and edits

**Found by** independent testing of edits, i08, o10 and i09.

**How it showed.** In format 2, giving up a killed edit put a copy of `.zmetadata` into itself, and the store could not be opened. Finishing one left a `.zmetadata` stale that had been made since the kill.

**Cause.** The recovery consolidated twice, and the killed edit knew of no such file.

**Fix.** `.zmetadata` is never one of its own entries, and whoever finishes an edit brings it up to date.

**Tests.** `test_a_killed_region_hides_no_variable_that_xarray_has_added_since` and `test_a_killed_append_is_seen_in_a_store_that_was_consolidated_since`.

**Tried and undone (i09).** In a store of xarray's, a killed region write is given up half way if somebody has only set an attribute, since that store's documents count by their bytes. Comparing them by their meaning, with all consolidated copies, let the merge of [2605](2605-attributes-set-in-the-last-step.md) finish it. But that merge turned `NaN` and `Infinity` in attributes into null and text (o09), and without consolidated metadata it finished an append beside a variable that xarray had added, so that the store no longer opened (o08). A root that gained or lost its copies was still given up (o11).
[3031](3031-a-region-was-given-up-half-way.md) completes the chunks without any merge.
