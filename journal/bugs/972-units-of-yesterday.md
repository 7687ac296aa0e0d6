# 972: A lazy array kept the units and type of a source that was rewritten

Subsystem: Plans and the planner

**How it showed.** A source was rewritten from K to degC, as when a notebook's first cell runs again. `climate.su` of the array that had been opened before compared it with 298.15.
After a rewrite from float32 to float64, `compute` rounded a maximum to float32.

**Cause.** Python works thresholds, attributes and types out from the metadata that it last saw. Only labels were [pinned](../165-what-positions-meant.md).

**Fix.** A scan remembers the units and types that `source` found. A request with a function or with stated units compares them as it starts. Other requests get both from the engine, and still run. `compute` asks for its types anew.

**Cost.** One more reading of the metadata for such requests. For saved plans, see [journal 983](983-units-of-a-saved-plan.md).

**Tests.** `test_an_index_does_not_keep_the_threshold_of_other_units`, `test_a_result_is_not_rounded_to_the_type_that_its_source_once_had`.
