# 2214: The new guard dropped elements whose labels repeat

Subsystem: Updates and edits

**Found by** independent testing of the fix, u01.

**How it showed.** An update dropped points with `lat(cell)` and `lon(cell)`, members with a model and a run, and reports that share a time.

**Cause.** Each coordinate was compared by itself, as a set.

**Fix.** Where labels do not match one to one, the elements' tuples of labels are counted. So a source that drops a repeated step is refused too.

**Test.** `test_no_element_stands_in_for_one_with_its_label`.
