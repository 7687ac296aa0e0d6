# 232: A DEST that held only links was taken for empty

Subsystem: Deleting and overwriting

**How it showed.** With a token, a job replaced 6 of the 17 links of a store that `cp -rs` had made (f15). The operator's job did the same if the links were broken, as under git-annex.

**Cause.** DEST was judged by a listing, and listings leave such links out.

**Fix.** A DEST without a claim is also searched for links, and one link makes it other data.

**Cost.** One more walk of a DEST that holds no file.

**Test.** `test_a_store_of_links_is_not_taken_for_empty`, and its twin for broken links.
