# 3011: The longer chunks of coordinates blocked the update of a repository of 0.7.0

Subsystem: Updates and edits

**Found by** independent testing of updates, i07 and i04.

**How it showed.** With an added land mask, every update was refused: "whose `lat` this run would change".

**Cause.** Since [2603](2603-coordinates-that-outgrew-their-chunk.md) the same labels have another chunk shape, and coordinates were compared by their documents and manifests.

**Fix.** If only the shape of the chunk differs, the new labels are put into one chunk, whose digest is compared with the old one's.

**Test.** `test_a_repository_with_an_added_map_is_updated`.

**What stays (i04).** xarray refuses to save results that it has joined with `open_mfdataset`, since it keeps the chunk of `time_bounds` in the encoding. Only a chunk that divides each result's length would pass, and a result with such a chunk cannot be opened while it grows ([2264](2264-room-in-time-coordinates.md)). 0.7.0 passed only for results of equal length. The error is xarray's, nothing is written, and `drop_encoding()` or `gridshift.open` avoids it.
