# 975: A source that was swapped and swapped back gave a mixed result

Subsystem: Sources that change, resuming and upgrades

**How it showed.** A link `latest` was pointed at other stores while jobs read it. One job in 400 ended as committed with a result that none of the stores gives. It had seen a store with other latitudes, and two with the same.

**Cause.** That run was not kept, so this comes from reading. A leader checked the chunks' versions and the labels side by side. The chunks could pass in one store, and the labels, which take longer, in the next. A job of one sub-shuffle has no later check.

**Fix.** The labels are checked between the two looks at the chunks, so both held at one time. A copy from the cache looks at its chunks once, so it checks the labels before and after. Only a source that changes back and forth within those looks still passes.

**Cost.** One more round trip before a commit, beside the staging of the result, and one before a copy. After an append, a copy reads the labels twice.

**Test.** `test_a_source_that_is_rolled_back_while_its_labels_are_checked`. The second check of a copy has none.
