# 3407: An append let a queued update fill lost years with NaN

Subsystem: Updates and edits

**Found by** independent testing of updates, p01.

**How it showed.** An update picked the summers by a mask. While it was queued, its source lost its oldest chunks and got a further day. The job committed, and the oldest year became NaN.

**Cause.** The final check plans the request again, and took a refusal of the request for a pass. A request that pins its labels is refused after any append.

**Fix.** The check uses the job's own plan on the source as it is now, and no outcome but its success counts as a pass.

**Test.** `test_an_append_after_the_planning_hides_no_lost_chunk`.
