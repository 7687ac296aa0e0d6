# 3004: A garbage collection took a displaced append for good

Subsystem: Updates and edits

**Found by** the list of known bugs, L6 with g35. A tester proposed the links.

**How it showed.** A tag displaced a confirmed append in a folder ([2855](2855-two-losses-that-have-no-fix.md)). Gridshift's next write would have put it back, but a collection came first and deleted its files.

**Cause.** No snapshot of the head named them.

**Fix.** In a folder, an edit makes a hard link in `__gridshift/copy` to its snapshot and to each file that it has added. Putting it back restores them. A commit removes the links that are over 15 minutes old, unless one is displaced.

**Cost.** One link for each new file, or a copy where there are no hard links. The space of the last edits is not freed by a collection until a later commit, and a copy of the folder that does not keep hard links holds them twice. Runs get no links: they may have millions of chunks, and their command computes them again.

**What stays.** Readers do not see the displaced commit until Gridshift's next write, and `verify` fails until then. A commit of Icechunk's own package that Gridshift displaces has no such protection, since Gridshift cannot know its files before it has read that head.

**Tests.** `test_displaced_appends_outlast_a_garbage_collection` and the next.
