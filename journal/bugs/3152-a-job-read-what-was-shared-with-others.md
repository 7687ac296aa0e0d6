# 3152: A job could read a result that was shared only with others

Subsystem: Security, permissions and credentials

**Found by** the list of known bugs, S1, which [2750](2750-a-job-copied-a-private-result.md) had left.

**How it showed.** In a common folder, Bo's job copied a result that was shared with a group of which he is no member. A client that named a reader's account could do the same.

**Cause.** A token is tied to no account, and the nodes do not know a user's groups.

| Option | |
|---|---|
| A table from tokens to accounts | Every team's folder would stop working until the operator had filled it. |
| A file that the client creates, to prove its account | It need not be able to write anywhere, and a file shows only one group. |
| **A number that only a reader can know** | The kernel decides, with all groups and lists. |

**Fix.** A result's *pass* is the id of its claim, plus a number that each `share` draws anew. Both lie inside the result. The planner refuses another's result unless it is open to everybody, lies under a grant to read, or is shared and the client has shown its pass.
The client reads the pass of the result that a refusal names, and of those beside it, and submits again. Without the latter, a glob of 180 results was planned 180 times (n56). That costs one more planning for each folder of such results, and needs the folder on the client's machine.
Somebody who has kept a pass and then leaves the group can use it until the next `share`.

**Test.** `test_in_a_common_folder_jobs_read_what_is_shared` and `test_a_job_reads_several_results_of_a_team`. The first had expected that Bo's job reads the result of a group that he is not in.
