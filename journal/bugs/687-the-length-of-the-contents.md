# 687: Lost metadata went unnoticed in a user's result of over 10,000 files

Subsystem: Committing and verifying Zarr results

**How it showed.** A token holder's job with over 10,000 files of metadata lost one of them, and ended as committed ([976](976-labels-lost-while-a-job-ran.md)).

**Cause.** Only 1 MiB of a user's record of contents was read, since the user may have forged it. A longer one counted as a DEST that cannot tell.

**Fix.** The job's claim holds the length of the record that its own plan gives, with the tolerance that a resume has. A forged record still costs no more than the true one. A job that 0.5.0 began keeps the limit of 1 MiB.

**Cost.** The protocol, the stored plan and a job's record have new versions.

**Test.** `a_lost_one_of_a_users_very_many_documents_is_named`.
