# 3901: No head of a repository is removed unseen

Subsystem: Committing and verifying Zarr results

**The problem.** Icechunk's package replaces `repo` in a folder without a lock. If it did so between Gridshift's comparison and move, Gridshift lost its commit or tag in three ways ([3409](bugs/3409-what-stays-open-about-updates.md)): on NFS, whose rename shows nothing;
after a kill between the exchange and the repair, since the next writer deleted all staged heads; and when the repair, a plain rename, landed on a third writer's head. A test that holds the system call showed the first. The others were read from the code.

| Option | |
|---|---|
| Everywhere: rename the head aside, and link the new one | No wrong head is ever visible. But `repo` is absent in every commit, and after a kill until the next write, so readers on local disks would lose what they have today. |
| Link the head aside, and rename over it | The other program's rename can still fall between the two. |
| **Exchange where that works, and move aside elsewhere** | Chosen. Either way the replaced head keeps a name. |

A staged head is named by the checksums of the old and the new head, so any other contents show a displaced one. A rival no longer deletes a staged file. It renames it, which revokes the swap just as well, and then looks inside. No swap succeeds while a displaced head waits.

Whoever finds one compares the two logs of operations. Gridshift's own commits do not count, since [receipts](bugs/2268-displaced-commits.md) bring back those that were confirmed.

| The displaced head | |
|---|---|
| Has nothing of another program's that the standing one lacks | Is dropped. |
| Has, and the standing one has not | Becomes the head again. |
| Both have | Its snapshots, tags and branches are added. A branch that has moved on gets `lost-ID` beside it. Other operations, such as a deleted tag, are not replayed. |

**A wrong guess.** At first a head that was aside, and equal to the expected one, was deleted once `repo` existed. But a slow writer that has seen no repository can create an empty one in the gap, and the whole history would have gone. So a head that is aside always counts as displaced.

**What stays.** On NFS, Icechunk's readers find no repository for a moment of each commit, and after a kill in that moment until Gridshift's next write. After a kill on a local disk they miss the other program's last change until then, and a collection in between removes its files. `verify` fails in both states.
That package's own rename can still displace Gridshift's commit ([2855](bugs/2855-two-losses-that-have-no-fix.md)). No real NFS was tried: the tests make the exchange fail as NFS does.

**Tests.** `tests/results/test_icechunk_races.py`. Those of a kill after the exchange build the state that it leaves.
