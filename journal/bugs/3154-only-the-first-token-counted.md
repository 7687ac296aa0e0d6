# 3154: Only a job's first submission was checked for access

Subsystem: Security, permissions and credentials

**Found by** independent testing of [2753](2753-revoking-stopped-no-job.md), y07 and y11.

**How it showed.** A job that only a joiner wanted outlived his token. A job that its user had joined with a new token died with the old one. And a job went on reading another's private result in a common folder after the grant to read that was withdrawn.

**Cause.** A job recorded one token, and only the grants were compared with its inputs.

**Fix.** Each submission is recorded with its token. A job ends when none of those who want it has a valid token and all the grants that it needs. It is ended only if nobody has joined since that look.
Inputs that only a grant to write covers get the planner's check for private results, without its passes.

**Test.** `test_a_job_ends_with_the_token_of_its_last_subscriber`, and the two tests after it.
