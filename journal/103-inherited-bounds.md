# 103: Proving a quantile from blocks that a lost owner's bounds had filtered

Subsystem: Lost nodes, stragglers and coordinators

## The problem

[Replayed](102-replaying-sent-blocks.md) blocks were filtered by the bounds of an owner that is gone. An answer is proved only if it lies within every bound that any of its
blocks was filtered by. The lost owner knew that its last bounds were its tightest. A new owner has only what readers had.

## Options

| | |
|---|---|
| Take the newest bounds that a reader has, as in [017](017-recovery.md) | **Unsound now.** Readers get bounds that are rounded outwards to a byte ([063](063-data-path-removals.md)), each version on a scale of its own. So a cell's newer bound may be looser than its older one, and an answer between the two would pass although values beside it were never sent. We found this by reasoning, before it was built. |
| Round the newest bounds inwards again | Sound, but a step may pass the answer where values tie, as with rain. The proof would then fail, and cost a pass. Not built. |
| Replay only unfiltered blocks | Those are the first few percent. Not built. |
| **Keep every version that a kept block used, and intersect them all** | Chosen. |

## How it works

A reader logs a feedback message just before the first block that it filters by it, and keeps no block without. In a replay it sends the messages first, and the blocks only
once those are acknowledged. `BlockReceiver::inherit` narrows the tile's bounds to each message. The new owner then tightens them on its own schedule, as the blocks arrive.

The check at the end is the old one: the versions that the blocks name must be among those that the owner's bounds stand for. But a message now names only its own version, and
not the ones before it. So an owner that lacks one message fails the proof, and the shard is sent again unfiltered, as after any miss. No filtered block is replayed to that ownership.

## Limits

The set of versions has eight places, which is 16 more bytes in each block. That is enough for two owners. If a tile loses a second one, its versions may not fit. The
shard is then dropped at once and read again without feedback, which is as slow as every loss was before.

## Tests

`proofs.rs` changes owners in the middle of misleading data, and each answer must be right or known to be missed. The simulation calls a failed proof on fair data a false alarm, unless a tile
may have had three owners. The mutant `inherited-bounds-not-applied` records the versions and ignores their bounds.
