# 924: A group that a user had changed passed for a result's metadata

Subsystem: Committing and verifying Zarr results

**How it showed.** While a job of integers ran, a user consolidated the empty root that `zarr.open` had created, or gave it attributes. The job was reported committed, and `verify` failed.

**Cause.** Only an untouched empty group counted as absent ([870](870-an-empty-group-in-a-documents-place.md)). Anything else passed for the result's own document.

**Fix.** A group is a reader's if it stands in an array's place, or does not list every node that the withheld group lists. Without attributes it is replaced.
With them the job fails and names the file, since replacing it would lose them. All chunks are committed by then, so the same command finishes once the file is gone.

**Cost.** A job's end reads each withheld document that exists.

**Test.** `test_a_group_that_a_user_has_changed_does_not_pass_for_the_result`.
