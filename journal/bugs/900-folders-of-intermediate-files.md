# 900: Empty folders of intermediate files made `delete --cluster` fail

Subsystem: Deleting and overwriting

**How it showed.** A token holder's job of several stages left the empty folders of its intermediate files. With 63,000 of them, `delete --cluster` failed every time,
for "names that no job has left" ([783](783-litter-in-the-bookkeeping.md)). A listing counts each folder as four names.

**Cause.** The sweep of a user's DEST removed folders only two levels down, and chunks lie deeper. A deletion removed folders only after its last listing.

**Fix.** The sweep removes each folder that it has emptied, at any depth. A deletion removes the empty folders of intermediate files before it lists the rest.

**Cost.** One `rmdir` for each folder.

**Tests.** `test_a_token_holders_job_leaves_no_folder_of_intermediate_files`, `test_a_token_holder_deletes_a_result_with_many_intermediate_folders`.
