# 1742: The last look, its verdict, and Icechunk's own commits in a folder

Subsystem: Committing and verifying Zarr results

## A job of one sub-shuffle

[343](bugs/343-the-final-check.md) spared it the final check, since its leader had just looked. But the leader looks when reading ends, and a slow function can run for hours after that.
The exception is gone. That costs one more listing of the inputs. A small `compute` makes no job ([1520](1520-small-questions-from-memory.md)), and pays nothing.

That alone did not restore `test_a_correction_before_a_lost_shard_is_read_again`, as we had guessed it would: the job now failed, but only after it had published the earlier state.
So the leader of a task with a function also looks again just before it seals, and starts again if a chunk was replaced. Other tasks finish soon after their last read, and are spared that listing.

The simulation found a second cost. A job whose coordinator gets no answer from the source now waited 35 s for that node's check, and took 62 s where its test allows 60. So a second node is asked after 10 s.

## A paused coordinator

One coordinator passes the final check, and is paused before it swaps the head. The source changes, its successor fails the job, and the first wakes and commits. The test showed the same for an update of plain Zarr.

| Option | |
|---|---|
| Confirm the lease before the swap | The pause can come after that. |
| The successor rewrites the head, so that the swap fails | Each failed job would race with other programs, and plain Zarr needs another fence. |
| **The first verdict stands** | Chosen. It is one put-if-absent in DEST, only for updates and repositories. A successor that finds "passed" commits. |

## Icechunk's own package in a folder

It writes its snapshot, reads the head, and renames its own over it, with no lock.

- If its rename falls between our comparison and our rename, we destroy its commit. We now exchange the two files (`renameat2`), read what was displaced, and put that back if it is new.
- If our rename falls between its read and its rename, it destroys ours. Its snapshot file is there by then. So if a foreign snapshot of the last 2 s is not in the head, we wait 2 s, look again, and commit again if need be.
  A wait after every commit would have cost every user that time.

In 60 races, each begun when our snapshot or staged head appeared, Icechunk 2 and the earlier build lost 7 of our acknowledged commits and 2 of theirs. This build lost none. That was one run, on a busy machine.
It is no guarantee, and `docs/limits.md` says where it ends.
