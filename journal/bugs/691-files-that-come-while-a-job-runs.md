# 691: A job replaces files that another program writes into its DEST

Subsystem: Committing and verifying Zarr results

Status: superseded by [1001](../1001-files-of-other-programs-in-dest.md)

**How it shows.** A job finds DEST empty. Then another program writes there, just before the job's claim or at any time after it. The job replaces the files that lie at its own keys, and ends with status 0.

**Cause.** A claim holds off only those who read it. Publishing replaces what it finds, because any number of publishers may repeat it.

**Why it is still open.** None of these was built.

| Option | |
|---|---|
| Looking again under the claim, as an overwrite does ([688](688-other-data-in-the-old-results-place.md)) | It covers the time of one request, and leaves that of the whole job. The other program may have found DEST empty too, and write later. |
| Looking at each key before its manifest is written | One more request for each chunk, and only a shorter gap. |
| Publishing only to a free key | NFS has no such rename, and not every S3 server such a copy. And it is too late: the manifest names the key by then, so `delete` would remove the file. |
| The same, and a `delete` that compares each file with its checksum | It reads the whole result, and can no longer remove a damaged one. |

Nor would any of them save the other program's data: a store in which some files are its own and some the job's is wrong for both.

**Tests,** expected to fail: `test_a_job_spares_a_store_that_comes_just_before_its_claim` and `test_a_job_spares_a_file_that_is_put_at_one_of_its_keys`.
