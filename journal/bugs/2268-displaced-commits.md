# 2268: A tag that was made at the same time erased a confirmed append

Subsystem: Committing and verifying Zarr results

**Found by** independent testing of stored results (g35, L6).

**How it showed.** Icechunk's package was paused inside `create_tag` in a folder. An append was confirmed, and then vanished from `main`. `verify` passed, and the next append left a gap.

**Cause.** That package reads the head and renames its own over it with no condition. Until it makes its backup it leaves no trace, and its setting for conditional writes fails in a folder.

**Fix.** This is only made milder. Each commit in a folder leaves a receipt. `verify` fails if the head's log lacks such a commit, and Gridshift's next write puts it back. If `main` has moved, an edit goes on a branch `lost-ID`, and that write fails and says so. Until then readers miss the commit, and garbage collection can remove it. Keeping repositories read-only between Gridshift's turns would prevent the race, but every program that commits, tags or expires, as the manual advises, would stop working.

**Test.** `test_appends_that_a_tag_has_displaced_are_noticed_and_put_back`. `test_a_tag_at_the_same_time_hides_no_append_from_readers` is expected to fail.
