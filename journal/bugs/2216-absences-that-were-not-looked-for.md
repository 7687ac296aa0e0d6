# 2216: An update still filled chunks of a repository's shards, and of steps that had moved

Subsystem: Updates and edits

**Found by** independent testing of the fix, u03 and u04.

**How it showed.** Good means became NaN when a sharded repository cleared a year, or when steps moved to an archive that had their labels but not yet their chunks.

**Cause.** Only the shards of plain Zarr were looked into, and only a variable's own successor.

**Fix.** Both are looked up. A request that fills a sharded virtual array costs one more request for each inner chunk.

**Test.** `test_update_absences.py`.
