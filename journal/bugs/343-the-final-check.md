# 343: An input that changed after its year had committed went unnoticed

Subsystem: Sources that change, resuming and upgrades

**How it showed.** A chunk of 2001 was corrected while the job was at 2002. The job ended as `committed` (K3), and so did a request that was made after the correction and joined it (g10).

**Cause.** A sub-shuffle's inputs were looked at only until it committed.

**Fix.** Once DEST is fenced, the coordinator compares every manifest with the source, as a resume would, and checks the metadata again. Nobody can join a job that is ending, so this also covers every request that has joined.
If its node is denied or gets no answer for 35 s, the next node is asked, three times, and for at least 45 s ([642](642-short-outages.md)).
A check at each join was the other option. It would have left a job that nobody joins with a mixture of years.

**Cost.** One more listing of all inputs, and one more read of recent ones, by the coordinator's node. A job of one sub-shuffle that nobody has joined is spared that. A job whose source is touched after a commit now fails at its end, and needs a new DEST.

**Test.** `test_a_chunk_that_changes_after_its_year_has_committed`.
