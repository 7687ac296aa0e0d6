# 2600: The first update of a result of 0.7.0 turned values into NaN

Subsystem: Updates and edits

**Found by** independent testing of the fix in [2215](2215-a-rerun-filled-lost-chunks.md), and the list of known issues.

**How it showed.** The source had lost one tile's chunk, and `absent_chunks="fill"` replaced good maxima by NaN. An old outage of whole steps was refused. So was a source that had been stored again in smaller chunks, of which some held only land.

**Cause.** 0.7.0 recorded no absences, and a bitmap of large chunks says nothing of small ones. A rule about empty steps stood in.

**Fix.** Every release's manifests count the planned and the valid elements. Planning refuses if the chunks that are there cannot hold as many valid elements as were read. Otherwise the commit compares the two revisions' counts: sub-shuffle by sub-shuffle where they are alike, and else by the valid share of the stored elements. Irregular gaps need equal counts, since a gain could hide a loss.

| Option | |
|---|---|
| Refuse every such update that meets an absent chunk | Safe, but stops every ocean archive at the upgrade. |
| Compare the arrays of counts, cell by cell | Exact, but needs a map from input chunks to cells for every plan, and compact results have no counts. |
| **Compare the manifests' counts** | Chosen. It reads no chunk. |

**Cost.** A failure at the commit comes after all the work. A source with gaps, whose valid share varies and whose last period has grown, can be refused though nothing is lost, as can a comparison such as `t > 300`, whose elements are all valid. `--overwrite` settles it. Counts cannot see a loss for which the same sub-shuffle has gained as many values.

**Test.** `test_its_first_update_tells_a_lost_chunk_from_a_gap`, and the last two tests of `test_update_absences.py`.
