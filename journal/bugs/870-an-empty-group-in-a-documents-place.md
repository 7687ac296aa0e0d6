# 870: The empty group that `zarr.open` creates replaced a result's metadata

Subsystem: Committing and verifying Zarr results

Status: partly superseded by [924](924-a-changed-group-in-a-documents-place.md)

*Continued in [924](924-a-changed-group-in-a-documents-place.md).*

**How it showed.** `zarr.open(DEST)` or `zarr.open(DEST/t2m)` while a job of integers ran. The job was reported committed without that document, so `verify` failed and the array could not be read. After a failure, the same look made the resume fail.

**Cause.** By default zarr creates a group where it finds no document, and since [660](../660-absent-chunks-that-read-as-data.md) it finds none. The job's end skipped every document that existed.

**Fix.** A group with no attributes and no consolidated metadata counts as absent, at a withheld key. The move that replaces it is fenced like any other. On Azure it would be an upload that could arrive late, so there the job fails and names the file.
`gridshift.open(partial=True)` looks past such a root. Whoever writes anything else at that key has changed the result, as before, and `verify` says so.

**Cost.** One read for each withheld document that exists and has at most 256 bytes.

**Test.** `test_the_empty_group_that_a_reader_creates_gives_way_to_the_result`.
