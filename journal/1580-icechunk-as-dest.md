# 1580: An Icechunk repository as DEST

Subsystem: Committing and verifying Zarr results

**The problem.** Plain Zarr cannot change several chunks at once, so a reader can see half an update. In a bucket each chunk is also written twice, to staging and to its key.
Icechunk's format has neither fault. But its own commit lost 24 of 44 racing commits on a file system.

**Where it joins the commit protocol.** Only the last was built.

| Option | |
|---|---|
| The `icechunk` crate | It brings its own stores and credentials ([121](121-icechunk-and-parquet.md)), and the unsafe commit. |
| A plain DEST in a folder inside the repository | Permissions, the trash, the check of the folder's inode and Python's claim all assume DEST's root. |
| Publishing, verifying and deleting each learn of chunks that do not move | A condition in every step. |
| **The commit moves those chunks from `Manifest::files` to `references`** | Every other step then sees a manifest without chunks. Metadata is published as usual, under `__gridshift/outline/`. |

So resuming, cancelling and updating needed no new states, and an overwrite is a revision that keeps nothing.

**Names.** A streamed chunk's checksum is known only at its end, so a name cannot hold it without a copy. A name is 20 bits of the slot, 44 random bits and 32 bits of the key. The shared prefix lets one listing confirm a thousand chunks.
An Icechunk manifest holds one array of one sub-shuffle, and is named by the hash of its contents. An update thus writes only the manifests that changed, and a run that changes nothing is recognised, and commits nothing.

**Checksums** lie beside each Icechunk manifest. With those of the job's own manifests, `verify` would call a chunk lost once an edit has replaced it and Icechunk has collected it.

**The head on a file system.** A lock does not survive a paused holder, and Lustre may have none. A writer stages its head, removes those of all others, compares, and renames. Of two that saw the same head, one has removed the other's file.
That needs no numbers. Both may fail, so each waits at random. Four racing writers lost 0 of 44 commits.

**Wrong guesses.**

- Coordinates have keys like `c.0`, and Icechunk's store takes slashes. Their documents are rewritten for the snapshot.
- Python reads a snapshot through a listing from the engine, since the `icechunk` package needs Python 3.12 and other credentials. Its store first derived from zarr's `MemoryStore`. In zarr 3.5 that has `get_sync`, which bypasses a subclass's `get`, so a chunk could have read as absent.
- The simulation first demanded that a history never shrinks under one claim. Once a deletion has removed the head, a late request can create an empty one. That is now allowed while the tombstone stands, and nothing else is. 6,000 seeds pass.

**What remains.**

- A deposed coordinator that is paused just before the swap can commit after its successor has failed the job in a second final check. The snapshot is whole, and was current at the first check.
- Chunks of failed attempts wait for Icechunk's garbage collection.
- The simulation runs the protocol's code on a bucket, without a cluster. Names are random, so a seed replays the faults but not the order of listings.
