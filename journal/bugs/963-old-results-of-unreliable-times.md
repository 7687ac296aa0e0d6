# 963: A result of 0.5.0 was kept although timestamps could hide a change

Subsystem: Sources that change, resuming and upgrades

**How it showed.** 0.5.0 committed a minimum of 1 from a chunk on `tmpfs`. A second edit through the same memory map made it -5. The same command of the new version said `committed`, and kept the 1.
So it did for a chunk on a web server without ETags that was replaced within its second.

**Cause.** An old manifest is compared with versions that are taken as 0.5.0 took them ([520](520-old-manifests.md)). That brought back what [351](351-files-that-never-settle.md) and [352](352-objects-without-etags.md) had mended.

**Fix.** Such a sub-shuffle fails its job if one of its inputs is on `tmpfs` or `overlayfs`, or has no ETag, unless 0.5.0 hashed that input's bytes. The manifest holds nothing else by which a change could be told.

**Cost.** Old jobs and results of such sources must be run again, though most are right. One more listing for each old sub-shuffle.

**Test.** `test_a_result_is_not_kept_if_its_version_could_miss_a_change_of_the_source`.
