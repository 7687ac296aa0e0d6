# 4151: In a folder, a file is replaced only if it is unchanged

Subsystem: Updates and edits

**The problem.** An update or an edit looks at a file, finds its own, and renames the new one over it. A rename has no condition, so another program's write in between was lost. A test that holds the system call showed it for an attribute. [4060](4060-a-second-reading-of-limits-and-tests.md) suggested the exchange of [3901](3901-no-head-is-removed-unseen.md).

| Option | Verdict |
|---|---|
| Move the old file aside, look, and rename the new one | The key is free for a moment, and a reader takes an absent chunk for the fill value. |
| Exchange the staged file with the old one | My first plan, and it loses data. Anybody may finish a commit. A second process exchanges the two back, and the first then removes what it takes for the old file. |
| Rename the staged file to a private name first | After a kill, nobody finds the committed file. |
| A lock on the staged file | A paused process would hold up all others. |
| **Exchange a private hard link of the staged file** | Chosen. The staged name only ever holds the new file. |

The order is: link, compare the target's inode, time and length, exchange, and compare again under the link's name. Anything unexpected is exchanged back, and the publisher looks again. So an attribute is merged, and a changed chunk is a collision, as if the write had come a moment earlier.

A link is to a folder what an open upload is to S3, and is revoked at the same points. Links lie in the revision's `outline`, which the next revision and a deletion remove. After masking they are removed too, or a paused process could put its marker over a new chunk.
The consolidated metadata of groups above DEST is rewritten by the same exchange, from its temporary file.

**Cost,** by count: a link, two unlinks and three looks more for each replaced file, and no more syncs. A first run replaces only blanks.

**What stays.** The other program's write is still lost:

- on a file system that has no exchange or no hard links, such as NFS. The window there is now between a look and the rename just after it, and no longer spans a whole batch;
- if Gridshift is killed between the exchange and putting the file back;
- if that program writes in place, through a file that it had opened before.
