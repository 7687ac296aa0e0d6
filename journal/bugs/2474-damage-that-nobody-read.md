# 2474: Damage that nobody read

Subsystem: Tests, simulation and outside checks

**Found by** runs of the tests under load.

**How it showed.** `test_damaged_spill_is_recomputed` failed about one run in ten, with a right result and `bytes_read == bytes_planned`.

**Cause.** The test counted flipped bits in any scratch file. Most were in the readers' logs, which are read only for a new owner: a median's owners spill about 1 MB each.
In both failures among 40 observed runs, only 2 flips (of 17 and of 21) were in an owner's file, and there was no `shard_lost` and no `blocks_replayed`. The other 38 logged `SpillCorrupt` and read input again.
Three later runs had 12 to 21 flips in owners' files and no `shard_lost` either, so counting only those files would not do.
Pruning (`Tile::replace_blocks`) forgets a tile's spilled runs, and leaves their bytes in the file. That the flips hit such dead bytes is inferred from the code, and was not traced.

**Fix.** The test damages a rechunk, which prunes nothing, once 90% of the input is read. It keeps its assertions, and also demands `shard_lost` with the cause `SpillCorrupt`. The engine is unchanged.

**Test.** `test_damaged_spill_is_recomputed`. The old scenario remains as `test_damaged_spill_changes_no_median`, which checks the result.
