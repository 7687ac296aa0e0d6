# 3444: A killed region write stayed half written beside another program's chunk

Subsystem: Updates and edits

**Found by** the known issues, after [3031](3031-a-region-was-given-up-half-way.md).

**How it showed.** After one foreign chunk, the chunks that were not yet masked kept their old values, and no call said so. The repetition of a killed correction was refused after a new title, though all its values were in place. Reading the code showed that a result's masked coordinate, such as `expver`, was never given its new chunk.

**Cause.** The edit gave way in all chunks, since the other program might have written old values again on purpose. The client was not told what the chunks were left with.

**Fix.** The masking is completed around the foreign chunks. Beside such a chunk, one with the old bytes counts as foreign too if the store dates it after the commit. Coordinates are treated like chunks. The engine then looks at each key again, and reports whether all are old, all are new, or neither. An edit of values alone then counts as never made, or as made, so its repetition needs no question. Otherwise the call warns, and names the region.

**What cannot be known.** A chunk that the other program has read and written back has its values, and not the edit's. A store that dates objects by seconds does not show a write in the second of the commit.

**Tests.** `test_a_killed_region_is_whole_beside_a_chunk_of_another_program`, the two after it, and `test_a_killed_correction_is_finished_after_an_attribute_was_set`.
