# 2607: An interrupted edit swallowed the same request on later data

Subsystem: Updates and edits

**Found by** independent testing of stored results, v01.

**How it showed.** The refresh of a derived variable was killed after its commit. After the next append, the same refresh returned and wrote nothing.

**Cause.** A call that reads its store took over any mark of its request ([2330](2330-each-edit-is-reported-by-one-call.md)), whatever had been written since.

**Fix.** An edit that does not write what it reads can be repeated without harm, and leaves no mark. Any other takes over a mark only if that edit had its region, and none has written there since. Otherwise it is refused once, since only the user knows whether twice does harm.

**Test.** `test_a_killed_refresh_of_a_derived_variable_swallows_no_later_one` and the next.
