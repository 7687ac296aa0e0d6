# 2755: A check of access held for as long as a job was open

Subsystem: Security, permissions and credentials

**Found by** the list of known bugs, S8.

**How it showed.** By reading: a job that had waited for hours was served cached data that its bucket had denied for most of that time.

**Cause.** Since [1443](../1443-cheap-checks-of-access.md), one check holds for all jobs that were submitted before it.

**Fix.** It holds only for sub-shuffles that begin within five minutes of it. A check at every hit, as in 0.6.0, had filled the store's server on a busy day. A long job now pays one request for each object of a cached sub-shuffle that it reaches later. That cost was not measured.

**Test.** `a_copy_checks_its_access_if_the_inputs_were_read_long_ago`.
