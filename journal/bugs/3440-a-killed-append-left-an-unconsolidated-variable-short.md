# 3440: A killed append left an unconsolidated variable too short

Subsystem: Updates and edits

**Found by** the known issues, after [3030](3030-a-killed-append-hid-a-variable.md).

**How it showed.** An append was killed, xarray added a variable with `consolidated=False`, and the next call finished the append. The store no longer opened.

**Cause.** Only a changed root told of a new array.

**Fix.** An append's description ends with its dimension and new length. Whoever finds it unfinished reads the documents of the arrays that it does not write, and has the engine give it up if one is shorter. Giving up for any new folder would have been simpler, and would have cost a result its claim for a stray file. A map is no obstacle. It costs one listing whenever a call meets an unfinished append.

**Tests.** `test_a_killed_append_is_not_finished_past_an_unconsolidated_variable` and the next.
