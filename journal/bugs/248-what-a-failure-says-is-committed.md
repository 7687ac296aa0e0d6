# 248: An error said that nothing was committed when two years were

Subsystem: Committing and verifying Zarr results

**How it showed.** When chunks could not be published, the error said so although every year had its manifest (g09).

**Cause.** After a transient error in closing DEST, only what leaders had reported was counted, and it was stated as the whole truth.

**Fix.** The manifests are read in that case too, for up to 3 s. If they cannot be, the error says only what was reported, and that `verify` can tell.

**Cost.** A job whose DEST is gone fails up to 3 s later.

**Test.** `test_a_failure_to_publish_does_not_say_that_nothing_is_committed`.
