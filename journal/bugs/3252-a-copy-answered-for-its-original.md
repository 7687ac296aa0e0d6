# 3252: `status`, `plan` and `share` on a copy of CLUSTER reached the original

Subsystem: Running and watching a cluster

**Found by** the list of known bugs, X20.

**How it showed.** They answered, or changed a result's readers, through the running cluster whose folder had been copied.

**Cause.** Each command had to ask for the check of a copy, and these did not.

**Fix.** The one function that connects a command makes the check, unless it has a token. Its holder needs only the lease and the certificate, and writes nothing in CLUSTER. A first version refused those too, and the check of promises, whose stranger has such a copy, then waited until it timed out. On another path to the same folder, a query now waits for one renewal of the lease.

**Test.** `test_a_copy_reaches_the_original_by_no_command`.
