# 202: One of two overwrites in a bucket published the other's unfinished result

Subsystem: Deleting and overwriting

**How it showed.** One overwrite copied the other's unfinished result into DEST, and reported success (a02).

**Cause.** It took whatever claim the hidden folder had. Its copies also came from names that the next overwrite uses, so a late one was fenced by nothing.

**Fix.** It takes only the claim under which its own job ran, stages that result inside DEST, and checks that claim again. Only then does it delete the old result, and only the one that it saw before staging.
It publishes under a new id, from names that a deletion of that id removes. A hidden folder for each request would have left late copies unfenced, and nobody to remove abandoned folders.

**Cost.** A second copy inside the store, and room for it. An interrupted copy starts again. A claim has the new field `is_copy`.

**Tests.** `test_an_overwrite_puts_no_other_result_in_place_than_its_own`, `dest_reuse.rs`.
