# 1001: A job replaces, and `delete` removes, no file of another program

Subsystem: Deleting and overwriting

Supersedes [691](bugs/691-files-that-come-while-a-job-runs.md).

**The problem.** Publishing replaced what lay at a key, and deleting removed it by name. Two tests were expected to fail. 691 rejected the fix because NFS cannot rename without replacing, and because a deletion would have to read everything.
It overlooked `link`, and that a file can be known without being read.

**Publishing** never replaces: `renameat2` with `RENAME_NOREPLACE`, or `link` and `unlink` where that is refused, and a [conditional completion](1000-late-requests-in-buckets.md) in a bucket. `link` alone would have been one rule fewer,
but `protected_hardlinks` forbids it to a second user who resumes a job in a shared folder. A publisher that finds a key taken compares the file. If it is another, the job fails and keeps its staged file, so it resumes once the key is free.
The first job also looks for data again under its claim: otherwise a store with the same coordinates would lose those to `delete`.

**Knowing a file.** It is the result's if it has the committed length and checksum. These ways of sparing the read were weighed:

| Option | |
|---|---|
| A record of ETags, written after publishing | Another write for each sub-shuffle, lost with a killed publisher, and with a gap in which another file passes for ours. |
| An extended attribute | It survives a write in place. |
| The length and the time alone | `cp -p` and `mv` keep the time. |
| **The inode and the time of the staged file, in the manifest** | Chosen for file systems. A rename keeps both. |
| **The checksum in the object's metadata** | Chosen for buckets. It is written with the object, and goes when another program writes there. |

A copied result, and one of format 6 or older, has neither, and is read: once by `delete`, and three times by an overwrite. `delete --force` reads no chunk.
A write in place that restores the file's length and time is not noticed.

**Documents** are compared by what they mean, as `verify` does, since users add attributes. If one differs, the first version kept it and deleted the chunks under it. A reader would then have taken those for the fill value.
So that deletion is refused before it begins, unless nothing is committed.

**The one replacement** that is left is that of an empty group by a withheld document. In a bucket it names the group's version, so it now works on Azure too. On a file system it is a rename, and attributes that are added to the empty group in that instant are lost.

**Tests.** `test_foreign_files.py`, and the other programs in `dest_reuse`.
