# 668: Scalar labels on which operands agree were lost

Subsystem: Selections, labels and coordinates

Status: partly superseded by [672](672-an-agreed-label-is-not-stored.md)

**How it showed.** Three results were known to lack a label. Comparing the coordinates of some sixty expressions with xarray's found more, and some labels that xarray drops. All values were right.

| What was wrong | The cause | The fix |
|---|---|---|
| `x.sel(lat=20) - x.isel(lat=1)` lacked `lat`. So did an operand beside one with `drop=True`, and one year of two calendars lacked `year`. | Selections that were spelled or stored differently counted as different. | Their labels are compared as xarray shows them. If they agree, one operand keeps its own. |
| `x - yearly.sel(year=2000)` lacked `year`, and one step of an anomaly lost its `month`. | Python makes those of the selected time, which has to give way. | They stay as scalars of their own. |
| `x.groupby(...) > q.sel(quantile=0.9)` lacked `quantile`. | The level, which is repeated for each element, clashed with the selection that it came from. | That selection is dropped first. |
| An anomaly from one quantile, minus another quantile, kept the first level. A weighted statistic had the label of its weights, where the values had another. | Nothing compared the first pair. A later step of the statistic brought back what its first had dropped. | Both are compared, and dropped, beforehand. |
| A variable lacked the labels of a dimension that it got from points (seed 30169). | Only the variables that had the dimension took its labels along. | It is given them when it is taken out of the Dataset. Doing so at the selection was tried, and kept the variables from sharing a group. |

[Journal 672](672-an-agreed-label-is-not-stored.md) changes the first fix, and undoes the last.

**What stays open.** Such a variable still lacks the points' other coordinates along a dimension that it never had. The engine copies coordinates only along an array's own dimensions, and Python can send only a dimension's labels.

**The cost.** Operands with different selections of one dimension read the source's metadata when they are combined. Where the labels agree, the stored result has that dimension, with the length 1.

**The tests.** `test_a_selected_label_stays_exactly_where_the_operands_agree`, `test_a_selected_level_or_year_of_a_groupby_labels_the_result`, `test_points_label_a_variable_that_gets_their_dimension_from_them`.
