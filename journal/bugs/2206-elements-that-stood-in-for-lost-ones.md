# 2206: An update took other elements for those that its source had lost

Subsystem: Updates and edits

**Found by** the design review, and independent testing: c02, c03, c16, c17, c28, s04 and s21.

**How it showed.** Updates removed years, days and stations that no source could give again.

**Cause.** The record of [1740](../1740-an-update-drops-only-what-can-be-computed-again.md) was a summary: counts within spans, 128 shortened labels of indexes only, and nothing of scalars or xarray operands. Any namesake could stand in for a variable.

**Fix.** One rule: every element that was read must still be in its own variable, or be newly read from one that the request joins with it. The record holds all labels of the coordinates that identify an element, as compressed differences.

| Option | |
|---|---|
| Compare the labels of the old and the new result | Sees nothing in a mean over all time, nor a year that lost a month. Used beside the summary, for results of 0.7.0. |
| A hash of the labels | Cannot tell an added station from an exchanged one. Used only beyond 768 KiB of labels, where it allows nothing but appends. |
| **Every label** | Chosen. It also leaves out the gaps of a selection, so a lost winter no longer refuses an update of the summers (P12). |

A source at a new address succeeds the one in the same place of the request. That tells a moved folder from a rolling list of files without labels.
A literal of one dimension beside a larger array is not recorded, since `t.time.dt.days_in_month` shrinks with a sliding window.

Planning now reads auxiliary coordinates of up to a million labels along dimensions without dates.

**Test.** `test_no_label_stands_in_for_another` and the seven tests after it.
