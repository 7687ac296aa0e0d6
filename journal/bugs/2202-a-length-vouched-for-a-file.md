# 2202: Files were kept or published because their length was right

Subsystem: Updates and edits

**Found by** the design review, and independent testing: b01, f06, g08 and s19.

**How it showed.** A damaged file of a checkpoint was published. An update kept restored or foreign objects in a bucket, and damaged chunks of a repository.

**Cause.** Three places had their own test of a file, by length alone. A fourth, the publishing of a committed file that had waited in staging, had none.

**Fix.** All four ask `Destination::look`. An update in a bucket makes one `HEAD` for each kept file, in place of one listing for a thousand.
In a folder, the finished files of a checkpoint are read once. A streamed chunk of a repository in a bucket has no checksum in its metadata, so each update reads it.

**Test.** `test_kept_files.py`, `test_staged_shards_that_were_damaged_are_computed_again`, and `a_file_that_is_damaged_after_its_commit_is_not_published`.
