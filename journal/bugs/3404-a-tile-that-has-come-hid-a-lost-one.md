# 3404: Chunks that had come hid those that were lost

Subsystem: Updates and edits

**Found by** the known issues, after [3015](3015-a-gap-that-has-moved.md).

**How it showed.** The source had lost a tile at every step, or its last steps, and had gained as many values. The first update of a result of 0.7.0 replaced good values by NaN.

**Cause.** Where the gaps were regular, only the numbers of valid values were compared. And the digest of a sub-shuffle's files was a plain sum, which stays the same if two files change places.

**Fix.** If tiles lack at every step, one earlier sub-shuffle must come out with the same files, or with the same arrays of counts. Those say which cells have values, and a correction leaves them alone, so a corrected ocean archive still passes. If the last steps lack, and no sub-shuffle has gained values, each must have the same files. Asking that of every one without a gain refused the anomalies of a growing archive (t09), whose baseline changes. The digest includes each file's key.

**Cost.** One refusal, which `--overwrite` settles: for a source with such gaps whose every period was corrected or has got further steps, and whose result has no counts or other chunks.

**What stays.** Where every earlier sub-shuffle has grown, or is cut otherwise, nothing can be compared but the valid share. Nor do the counts of a mean over space tell its cells. And a source in which one period has gained, and none has fewer values, looks like one that awaits the chunks at its end. Refusing these would stop the first update of every growing archive with gaps. `so_it_is_if_the_only_period_has_grown` is expected to fail.

**Tests.** `test_a_tile_that_has_come_hides_no_lost_one` and `test_its_first_update_notices_a_gap_that_has_moved`.
