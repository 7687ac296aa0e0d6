# 450: Two simultaneous `allow` commands lost a withdrawal

Subsystem: Security, permissions and credentials

**How it showed** (a03, f18). Of two `allow` commands at once, both ended with status 0, and about a third of the withdrawals were lost.

**Cause.** Each read `policy.json`, changed it and wrote it back. Journal 010 had accepted that the later wins.

**Options.** A lock by `flock` does not hold across machines on every shared file system. A lock file outlives a killed command, and taking it over is unsafe if its holder is only paused. Numbered versions would end the one file that an operator can read and repair.

**Fix.** An edit is written only if no other has come between, and is otherwise made again. A bucket has a conditional update for that. On a file system an edit creates its draft, removes all other drafts, and only then reads. So an edit whose draft can still be renamed is seen by every later one.

**Cost.** A bucket that holds CLUSTER must honour `If-Match`. An edit by hand is not kept apart from a command.

**Tests.** `test_no_edit_of_the_policy_is_lost_beside_others`, `of_two_edits_that_overlap_only_one_is_written`.
