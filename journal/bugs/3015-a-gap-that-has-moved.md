# 3015: The first update of a result of 0.7.0 missed a gap that had moved

Subsystem: Updates and edits

**Found by** the known issues, after [2600](2600-gaps-that-no-record-explains.md).

**How it showed.** The source had got the chunk of an old outage, and lost another of the same year. The counts were equal, and the update replaced the year's values.

**Cause.** Only counts were compared.

**Fix.** Where gaps are irregular, a sub-shuffle of the same size must also give files with the same checksums. If it does, nothing is lost, wherever the gaps lie.

**Cost.** The first such update is refused if those years have also been corrected, or the request differs. `--overwrite` settles it.

**What cannot be fixed.** Gaps that are the same at every step, as over land, or lie only at the end, where steps await their chunks. A source that has lost such chunks and gained as many has the counts of one whose values were only corrected, and 0.7.0 recorded nothing else. Refusing both would stop the update of every corrected ocean archive.

**Tests.** `test_its_first_update_notices_a_gap_that_has_moved`. The two tests of `valid_counts.rs` are expected to fail.
