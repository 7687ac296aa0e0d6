# 685: `delete` removed a result to which a chunk of an open job's source was linked

Subsystem: Deleting and overwriting

**How it showed.** By reading, and then by its test: `delete --cluster` removed a result to which a late chunk of an open job's source had been linked.

**Cause.** After one whole search, a plan remembered the folders of its inputs, and looked again only at each array's first 256 names ([620](620-more-ways-to-ones-own-input.md)).

**Fix.** Those folders are trusted only where no link is followed: in buckets, and for jobs with a token.

**Cost.** Each `delete --cluster` resolves the path of every chunk that the operator's open jobs read from file systems.

**Test.** `test_a_result_to_which_a_jobs_last_chunk_was_linked_is_not_deleted`.
