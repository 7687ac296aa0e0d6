# 4261: A contested head is moved aside, and the log tells whose a commit is

Subsystem: Committing and verifying Zarr results

Follows [4061](4061-two-more-ways-to-miss-another-programs-change.md).

## A collection after a kill

If Gridshift's exchange displaces a head of Icechunk's package, and it is killed before it exchanges back, the standing head does not name that commit's files. A garbage collection then removes them.

| Option | |
|---|---|
| Always move the head aside | It ends the loss, since no collection runs without a head. But Icechunk's readers would fail now and then in every commit, also where no other program ever writes. |
| Exchange for a read-only head, or for a link to the displaced one, and then for the new one | The second exchange has the same race as the first. |
| A file that makes a collection fail | It would depend on how another program treats errors. |
| **Move it aside if another program's snapshot of the last hour is not listed** | Chosen. That package writes its snapshot before it replaces the head, and the look is the swap's last step before the move. |

Putting back a displaced commit always moves the head aside, since another writer is then known to exist. It costs one more listing of `snapshots/` for each commit.

**What stays** needs four things: Gridshift is paused between that look and its next system call, the other program writes its snapshot and its head within the pause, Gridshift is killed within the next two calls, and garbage is collected before its next write.

## Copied metadata of 0.8.0

4061 thought that this needs a listing. But the head's own log names the copy of the earlier head that each commit has made. Gridshift has always ended that name with the new snapshot's id, and Icechunk's package ends it with a random one.
So a commit with another ending, or an amendment, is another program's whatever its metadata says. The log holds the last 1,000 operations.

**Tests.** `test_icechunk_races.py` and `test_earlier_answers.py` in `tests/results`. The test that built the state after such a kill by hand is gone, since no swap leaves that state beside a commit under way. Its successor holds the real swap.
