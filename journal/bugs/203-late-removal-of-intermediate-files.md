# 203: A late clean-up removed the next job's intermediate files

Subsystem: Deleting and overwriting

**How it showed.** A coordinator that woke removed the intermediate files of the next job in that DEST, which failed (b07, g12).

**Cause.** Their folder was the same for every claim.

**Fix.** They are published under the claim's id. Plans and manifests keep the old names. A reader that misses a file tries the old place, so that open jobs outlive the upgrade, and its checksum is compared as ever.

**Cost.** One more listing when a job of several stages ends. A resume of an unfinished result of 0.5.0 computes its intermediate files again.

**Test.** `test_a_late_removal_of_intermediate_files_cannot_name_those_of_the_next_result`.
