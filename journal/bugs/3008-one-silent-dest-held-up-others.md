# 3008: One silent DEST held up the fencing of all others

Subsystem: Updates and edits

**Found by** a lead of independent testing, confirmed by reading.

**How it showed.** The coordinator tried the DESTs of ended jobs one after another, with one delay for all. Each silent one cost half a minute or more in each pass. A half-installed update elsewhere waited for all of them, and up to a minute more.

**Fix.** Each job has its own delays, and eight are tried at once.

**Test.** `a_silent_dest_holds_up_no_other_and_is_tried_by_one_attempt_at_a_time`. It tests the new scheduling by itself, and so could not be run on the old loop.
