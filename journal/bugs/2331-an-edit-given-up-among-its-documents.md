# 2331: An append that was given up left its store torn

Subsystem: Updates and edits

**Found by** independent testing of these fixes, q02 and q04.

**How it showed.** After a kill among the documents, another program changed one value or attribute. Arrays then had different lengths, or the consolidated metadata hid the append. In a result, the attribute was erased.

**The cause.** [2306](2306-a-killed-edit-gives-way-to-later-work.md) gave an edit up wherever it stood. A result's documents are compared without their attributes.

**The fix.** Documents come after all chunks, so whoever gives an edit up brings all arrays to the greatest length, and consolidates them. Whoever finishes one puts back the root's attributes that were added since. Both are a further edit, which another kill can prevent. In a result, a changed value of an attribute, or an attribute of an array that grows, is still lost.

**The test.** The last two tests of `tests/faults/test_interrupted_edits.py`.
