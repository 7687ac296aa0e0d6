# 3259: A region could not mend a chunk

Subsystem: Updates and edits

**Found by** independent testing of edits and updates, i16 and i17.

**How it showed.** A region that covered a lost chunk was refused if the result had never been edited. If the array had a valid range, a damaged or virtual chunk anywhere near its end raised an error.

**Cause.** The check that a first result is published failed on any absent file. The check of the range read a sample of the array without a guard.

**Fix.** An absent file refuses all edits only while other files of its sub-shuffle wait to be published. A sample that cannot be read shows nothing, so the range then holds.

**Test.** `test_a_region_mends_a_result_that_was_never_edited` and `test_a_region_mends_a_damaged_chunk_of_an_array_with_a_valid_range`. The model of a store took every result's chunks for four steps long, and passed for chunks of three only by the refusal of all edits. It now reads their length, and also demands that `verify` names the loss after the append.
