# 748: A DEST that was removed by hand became closed

Subsystem: Committing and verifying Zarr results

**How it showed** (seeds 27600087 with formulas, and 25200227 with many faults). A user removed all of DEST by hand, and the next job was refused, since DEST was closed.

**Cause.** A publisher had lost answers, and spent seconds on waiting for its first copies ([920](../920-copies-under-a-record.md)). DEST was removed meanwhile. The publisher then wrote a new record, and lost the answer to a copy under it.

**Fix.** A later publisher of a slot looks at the claim again after that wait, and stops if it is gone. It does so before it writes its record, since a look after that would widen the gap in which a kill closes DEST.

**What remains.** DEST may be removed between any publisher's look and its record. If that publisher then dies, or loses the answer to a copy, DEST is closed as 920 says it must be.
The simulation took every such refusal for a failure. It now accepts one only if its own account of faults shows that case: DEST holds no committed result, and has a pending record of an earlier claim whose writer is dead, or has had a copy there reset since.
The user then runs `delete --force`, which may delete no manifest and no chunk, and the job must commit the right bytes. Any other refusal breaks a promise as before.

**Cost.** One request for each later publisher of a slot. A healthy job has none.

**Tests.** `a_later_publisher_writes_nothing_in_a_dest_that_was_removed_while_it_waited`, `a_dest_that_is_removed_while_a_publisher_loses_answers_can_be_used_again`, `a_dest_that_a_lost_answer_has_closed_takes_a_result_after_a_forced_delete`.
