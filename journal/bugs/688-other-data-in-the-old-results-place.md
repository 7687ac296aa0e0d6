# 688: An overwrite in a bucket replaced data that had taken the old result's place

Subsystem: Deleting and overwriting

**How it showed.** An overwrite in a bucket was held after its last look at DEST. A user deleted the old result, and put a Zarr store of their own there.
On S3 the overwrite replaced that store's files, and ended with status 0. On Azure it failed, but its records named those files, so that `delete` would have removed them.
The gap lasts as long as the copying of the new result into DEST.

**Cause.** DEST was looked at only before the new claim existed.

**Fix.** It is listed again once that claim stands, and before any record is published. If a key of the new result is taken, and not by a late upload, the overwrite deletes its claim and fails.
What another program writes at those keys under the claim is replaced, as in any job.

**On a file system** the swap moves whatever has come since the last look to the hidden folder, where nothing deletes it. The warning called that an old result, and now says whose files they are.
Swapping back would be one more step that can run late, and could then displace a committed result. An overwrite that finds other files once its job has run ended with status 2, which means that nothing was written. That is now 1.

An overwrite whose claim was deleted while it published called the next result's files damaged, and advised removing that. It now looks at its claim first.

**Cost.** Two listings for each overwrite in a bucket.

**Tests.** `test_an_overwrite_spares_what_a_user_has_put_in_the_old_results_place`, `test_an_overwrite_whose_result_was_deleted_does_not_call_it_damaged`,
`test_a_file_that_is_added_just_before_the_swap_is_kept_and_reported` and `test_a_file_that_is_added_while_the_job_runs_is_not_deleted`.
