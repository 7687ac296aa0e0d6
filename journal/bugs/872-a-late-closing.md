# 872: Undoing a failed submission late closed the claim of its repeat

Subsystem: Lost nodes, stragglers and coordinators

Status: superseded by [923](923-a-repeat-or-a-taking-back.md)

*Continued in [923](923-a-repeat-or-a-taking-back.md).*

**How it shows.** A coordinator fails to save a job, and stalls while it closes the claim. The client repeats the submission to the successor, which gives it the same generation. When the closing arrives,
the job can fail on the fence, or the next coordinator takes its record for one that was taken back. It is never reported committed with data missing.

**Why it stays.** A repeat could always take a new generation. But a stalled coordinator's save of the record can arrive late too, and would put the old generation back, which the new one has fenced.
That needs only the stall, and no failed save, so the cure would strike more often than the fault. A whole fix needs a record that only its latest coordinator can write.

**Test.** `test_a_late_taking_back_leaves_the_claim_of_the_repeated_submission` is expected to fail.
