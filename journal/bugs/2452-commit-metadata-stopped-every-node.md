# 2452: One commit's metadata stopped every node

Subsystem: Security, permissions and credentials

**Found by** independent testing of the operator's tools, f17 and f18.

**How it showed.** A list nested 3,000 deep in a commit's metadata overflowed the stack of each coordinator in turn. Three million zeros, in a file of 1 kB, took 500 MB.

**Cause.** The flatbuffer's verifier sees such values as bytes, and Icechunk decodes them by recursion into JSON values. A node's attributes grow likewise.

**Fix.** Every metadata file of a DEST passes one function, which now walks these values first, within a depth of 128 and a budget of decoded bytes. Shared parts count at each use, so a cycle or a doubling chain ends too. The repository is refused, and not called damaged. Parsing in the planner's child was not chosen, since the commit itself needs the head. Sources are parsed in that child already.

**Test.** `test_large_commit_metadata.py`, and `a_list_that_holds_itself_is_too_deep`.

Independent testing of this fix (t04) found that commas inside a text counted as values. Strings are now passed over.
