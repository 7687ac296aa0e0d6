# 2450: The order of a set passed for a setting

Subsystem: Users' functions

**Found by** a run of the tests on a fresh clone of 0.7.0.

**How it showed.** `test_what_a_package_keeps_for_itself_is_no_setting` failed about once in 40 runs: a sound function was refused with "There model.name has another value".

**Cause.** A global counts as a setting if fresh processes agree on it, and the user's has another value. Three processes with random hash seeds agree on the last of eight strings once in 64 times, and on the first of two once in four.

**Fix.** Fresh processes get fixed hash seeds, and a refusal needs 16 of them to agree. Whether they do is now a property of the package, and for a set of two strings they do once in 32,768 sets. Giving them the user's own hash secret would be exact, but a random secret has no seed. A refusal costs 13 more process starts; a function without differences costs none.

**Test.** `test_the_order_of_a_packages_small_sets_is_no_setting` has 100 such sets, so that the old code nearly always fails it.
