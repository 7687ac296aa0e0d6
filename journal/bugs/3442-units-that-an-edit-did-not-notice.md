# 3442: Units that an edit did not notice

Subsystem: Updates and edits

**Found by** independent testing of edits, o04, and a second reading of changed tests ([3300](../3300-further-changed-tests-and-closures-read-again.md)).

**How it showed.** Kelvins were appended to a store of degrees without `units`. `t - 273.15 + bias` and `apply_ufunc(celsius, t)` were appended to kelvins.

**Cause.** See [3000](3000-a-correction-passed-for-other-units.md). A missing attribute contradicted nothing, any term in the store's units made a conversion a correction, and a function passes on its argument's `units`.

**Fix.**

| Case | Rule | Still taken |
|---|---|---|
| The store's variable has no units, and the new values have | Refused, unless they have `units=""`. No value is judged. | A whole rewrite, and a template, which begins and ends with zeros or gaps. Both give the variable their units. |
| A further operand | An offset of temperature counts beside any other term. | A converted term that is weighted, scaled below a half, or has an array subtracted, beside a term in the store's units. |
| A function | It is called on three uniform blocks in a fresh process. If its results lie on a straight line, that factor and offset count as arithmetic. | A function whose name the store's history has, one that converts there and back, and one that has no trial. |

A first version only noted a template's units in `history`, which xarray's `mode="a"` drops and no other check read, and took a packed template's zeros for values (independent testing, t07 and t08).

Searching a function's code for 273.15 was weighed, and would refuse every dew point. Refusing each function would refuse every filter.

**Cost.** An append with units to a store whose units were dropped, as older xarray's means drop them, needs one `assign_attrs`. An edit with a new function starts one more process.

**What stays.** Neither side has units, as when `t + 0.5` follows `t - 273.15`. A function is not a straight line, has several outputs, or shares its name with the one that made the store, as lambdas do. The last two tests of `test_edit_meaning.py` are expected to fail.

**Tests.** `test_kelvins_are_not_appended_to_a_store_of_degrees_without_units`, which is restored, the next, and `test_a_hidden_conversion_does_not_join_unconverted_values` with the two after it.
