# 2667: Eleven thousand random programs with bounds

Subsystem: The Python client and the command line

**Found by** the review of tests that hide faults: T2, T3, T19 and T21.

**What changed.** Half of the archives have bounds. A stored result's bounds must exist and enclose its labels. A step regrids cells whose edges no guess would find.
A type that holds less than xarray's is a difference. Two tests no longer take 0 for NaN in a count.

| Commit | Seeds | Programs | Same | Listed refusal or overflow | Unlisted refusal | Other |
|---|---|---|---|---|---|---|
| 038f8efb | 310000 to 310111 | 2,800 | 2,700 | 80 | 10 | 10 |
| e36358e7 | 310112 to 310447 | 8,389 | 8,142 | 195 | 39 | 13 |
| 9acd1d06, with most fixes | 320000 to 320047 | 1,196 | 1,171 | 23 | 2 | 0 |
| The same, with lowered limits | 17 from 340000 on | 425 | 415 | 9 | 0 | 1 |

The first two runs had the engine of 62ac4c49. Their finds are in [2659](2659-resolution-of-dates-with-bounds.md), [2660](2660-other-quantiles-by-position.md) and [2665](2665-small-differences-from-xarray.md).
The other refusals are clear, and the manual now lists them. It also lists three differences: a weighted variance of only infinities, the type of grouped windows of integers, and padded labels of 16 bits.
One is open, with an expected failure: `any` after empty periods is float32, so `dot` counts (seed 310251).
**No run of 10,000 programs has been free of finds.** There was no time to repeat one after the fixes.

**A mistake.** In all these runs the step that regrids was never drawn, since a fault in its model made it seem not to apply. A test now checks that it is.
Forced as the last step of 403 programs, it showed one loss of bounds. In six others the labels had come without bounds, and it is no longer drawn after such steps.
The new checks were not run on 0.7.0. [2378](2378-wider-random-programs.md) has the earlier ones' result there.

**The paths that depend on size.** For the last run, these constants of `crates/plan/src` were lowered in a copy, so that small arrays cross them. How often each path was taken was not measured.

| Above the limit, the planner | File | Lowered to |
|---|---|---|
| Joins at the owners, cuts through chunks, or holds no climatology | `physical/boxes.rs` | `MAX_BOX_ELEMENTS` 256, `MAX_JOINED_ROWS` 512, `MAX_HELD_BYTES` 2048, `MIN_REPEATS_TO_HOLD` 4 |
| Has several boxes in a join | `sub_shuffle/boxes.rs` | `MIN_JOINED_BOX_ELEMENTS` 64 |
| Reads a shared input for each box | `concatenation.rs` | `MAX_SHARED_BYTES` 256 |
| Cuts and merges tiles | `physical/tile_size.rs` | `DEFAULT_TILE_CELLS` 9, `FEW_PARTS` 4, `TILE_CELLS` 512, `REDUCED_SERIES_CELLS` 256, `MAX_INNER_CELLS` 1024 |
| Rechunks before it applies weights | `physical/weighted.rs` | `SMALL_BOX_INPUT_BYTES` 1024, `MAX_BOX_INPUT_BYTES` 4096, `WANTED_ELEMENTS` 512 |
| Does not reduce at the readers | `physical/push_down.rs` | `MAX_BOX_INPUT_BYTES` 2048 |
| Reads a selection in several groups | `physical/regroup.rs` | `MAX_GROUP_ELEMENTS` 1024 |
| Cuts series, with halos | `physical/tiling.rs` | `MIN_SERIES_TILE_LENGTH` 16, `HALOS_PER_TILE` 2, `COMMIT_BYTES` 40000 |
| Commits in several parts | `physical/commits.rs`, `physical/cut.rs` | `REDUCED_COMMIT_BYTES` 4000, `MIN_COMMIT_READ_BYTES` 10000, `MIN_PERIOD_BYTES` 2000, `MIN_LINKED_BYTES` 4096 |
| Shards and coalesces tiles | `physical/sharding.rs` | `LARGE_CHUNK_BYTES` 2048, `MAX_UNCOALESCED_PIECES` 64, `MAX_UNCOALESCED_TILES` 16, `MAX_FILES_PER_YEAR` 20 |

Not lowered: tiles that grow for scratch (`MAX_AUTO_TILES`), the tiles of `sub_shuffle/widen.rs`, `MAX_FILES_PER_SUB_SHUFFLE`, `MAX_SHARD_BYTES`, the choice of codec in `physical/build.rs`, and the limits that only refuse.

**Still narrow.** The tolerances are as wide as before, near ties are still not drawn, and any overflow of an integer excuses a program.
