# 440: A file's time in the far future crashed every coordinator

Subsystem: Security, permissions and credentials

**How it showed** (a09). A user set the time of `zarr.json` beyond the year 262,143 and ran the job again. The client's retries aborted each coordinator in turn.

**Cause.** The date library panics on such a time, and journal 048 had left that in place to test the panic boundary. After the submission failed, the check whether the store denies this node read the same file outside the boundary.

**Fix.** A file's time is clamped to the years 1970 to 10,000, in reads and listings, and for the operator's jobs too. The boundary now goes round all the work of a submission, a deletion or a lookup of statistics, and round the probe of a store, the removal of intermediate files and the steps of a confined listing.

**Cost.** None.

**Tests.** `test_a_file_may_have_any_time`. `test_a_panic_in_a_library_fails_only_the_job` now injects its panic, through the C library.
