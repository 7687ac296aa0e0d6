# 264: `idxmax` of selected periods gave a date in the wrong year

Subsystem: Selections, labels and coordinates

**How it showed** (c02). The hottest day among selected periods was a date in another year.

**The cause.** The labels of periods count from 1970. Only an axis that was directly one of periods passed its units on. Any other got those of the
source's coordinate with the same name.

**The fix.** `LabelOrigin` follows the axis through its takes to what labels it: the source, periods, or the plan.

**The cost.** `PLAN_FORMAT` rises.

**The test.** `test_idxmax_of_selected_periods_is_their_date`.
