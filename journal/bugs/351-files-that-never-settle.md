# 351: Edits through a memory map on tmpfs and overlayfs went unnoticed

Subsystem: Sources that change, resuming and upgrades

**How it showed.** After a second edit through one memory map, both caches gave the first edit's values (a05).

**Cause.** Writing a file back makes its next edit change its timestamp ([074](../074-racily-clean-files.md)). That does nothing on these two file systems.

**Fix.** Their files are always recent. `fstatfs` is asked once for each device without a disk of its own.

**Cost.** Such a source is read and hashed again before each commit, at the job's end and for each reuse. The local cache does not keep it.

**Test.** `test_a_second_edit_through_a_memory_map_on_tmpfs`.
