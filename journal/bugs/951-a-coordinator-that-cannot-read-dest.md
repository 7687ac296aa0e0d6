# 951: A finished job failed because only the coordinator could not read DEST

Subsystem: Slow, silent and unreachable stores

**How it showed.** Reads of DEST's files failed on the coordinator alone. A job whose every part was committed was reported as failed.

**Cause.** After its fence had failed, the coordinator probed DEST with a look at one file's metadata, which passed. So it did not [hand over](../411-handing-over.md).

**Fix.** The probe also reads and lists what the error names in DEST. `StoreAccess::in_dest` does so for a fence, a claim, a deletion and a share. The successor finds the manifests, and ends the job.

**Cost.** Up to four more small requests after such an error.

**Test.** `test_a_job_ends_well_though_the_coordinator_alone_cannot_read_its_dest`.
