# 451: A submission was accepted after its token was revoked

Subsystem: Security, permissions and credentials

**How it showed** (f03). A call whose headers came before `token revoke` submitted a job 30 s after it. A submission that waited for its turn, or whose source was slow to plan, did the same, also for a withdrawn grant.

**Cause.** The token was checked when a call's headers arrived, and the policy before any wait.

**Fix.** The token is checked again when the message is whole. It goes along with the call, and is checked once more after planning, with the policy. If the user has lost any grant by then, the submission starts anew, so one that does not need that grant is still accepted. Deleting and sharing check both after they have waited for their locks.

**Cost.** One more read of the policy for a user's submission.

**Tests.** `test_a_call_that_was_held_open_ends_with_its_token`, `test_access_that_is_lost_while_a_job_is_planned_admits_no_job`.
