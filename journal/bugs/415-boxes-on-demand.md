# 415: A formula over 45 hourly years passed a small memory budget

Subsystem: Memory and disk budgets

**How it showed.** A formula over 45 hourly years took a node of 76 MiB to 102 (h09).

**Cause.** Each opening of a mapped source listed the steps of all 394,488 boxes, with no reservation.

**Fix.** They are worked out where they are counted. The node now takes 20 MiB.

**Cost.** None that was seen.

**Test.** `test_a_formula_of_all_hours_stays_within_a_small_budget`.
