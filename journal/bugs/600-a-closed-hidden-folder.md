# 600: A closed hidden folder blocked every overwrite

Subsystem: Deleting and overwriting

**How it showed.** A node was killed while it published an overwrite's job on Azure. That overwrite succeeded, and every later one was refused. So it was after a kill during an overwrite's last step, on any bucket.

**Cause.** The pending record ([200](../200-late-deletes.md)) lay in the hidden folder, which had one name.

**Fix.** An overwrite passes over a closed hidden folder, takes a numbered one, and warns. Overwrites are kept apart by the claims in DEST ([202](202-two-overwrites.md)), and not by that name.
A `delete` that leaves DEST closed now says so.

**Cost.** Three seconds for each closed folder, whose files stay until `delete --force`.

**What remains.** DEST itself is still closed by a killed deleter, and on Azure by a killed publisher. On S3 no condition helps, since a rerun's chunks have the same keys and ETags.
Azure and GCS could fence a delete by its version, and Azure a copy by its source, but `object_store` sends neither request. Both are known issues, with expected failures.

**What was tried.** A `delete` and an overwrite were paused at each request to S3 and to the Azure emulator, and at each system call that reads, lists or changes a file. Meanwhile the same or another request replaced the result.
Each write was also dropped, and carried out after the next result. No committed result was harmed.

**Tests.** `test_overwrites_on_azure_survive_a_killed_node`, `test_a_delete_says_that_it_leaves_dest_closed`.
