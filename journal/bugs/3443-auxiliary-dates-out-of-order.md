# 3443: Auxiliary dates were appended out of order

Subsystem: Updates and edits

**Found by** independent testing of edits, o06.

**How it showed.** WRF's `XTIME` went backwards after an append. It was repeated in a store of one step, or beside a second coordinate.

**Cause.** [3014](3014-auxiliary-labels.md) spared whatever might be a table of reports.

**Fix.** If one coordinate along the dimension holds sorted dates, an element is known by all those coordinates together, and may not be stored twice. An append is also refused if each of them is strictly sorted, and would no longer be. So a name, a run's start, a lead or a number that goes on tells apart elements with one date. CF's `featureType="point"` says that there are no steps, and settles the rest.

A first version refused a third station, since any two are sorted (independent testing, t03). So order does not count in a store that has an index of time, or a coordinate with a `cf_role`, and fewer than four numbers count as telling elements apart.

**Cost.** Late reports, or members with one date, need that attribute if their dates are all that labels them.

**Tests.** `test_auxiliary_dates_are_appended_in_order` and the four after it.
