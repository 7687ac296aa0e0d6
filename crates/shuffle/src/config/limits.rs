//! The most that blocks, tiles and shards can take, from an exchange's costs.

use gridshift_grid::Tile;
use gridshift_plan::SubShuffle;
use gridshift_reduce::{Exchange, TileCosts};
use serde::{Deserialize, Serialize};

/// Blocks are buffered and spilled end to end, in *runs*. This is the most that a run adds to a
/// block: its length, and padding.
pub(crate) const RECORD_OVERHEAD_BYTES: u64 = 16;

/// Whole pages are written with direct I/O. The page cache would touch fresh memory for every byte,
/// which on a small machine is slower than the disk.
pub(crate) const PAGE_BYTES: u64 = 4096;

/// A run shorter than this is not padded to whole pages, so padding adds at most a sixteenth.
pub(crate) const MIN_PADDED_RUN_BYTES: u64 = 32 * PAGE_BYTES;

/// The most that runs with a total of `bytes` take in a spill file, with their padding.
pub(crate) fn spill_range_bytes(bytes: u64) -> u64 {
    let padded = || (bytes + bytes / 16).next_multiple_of(PAGE_BYTES);
    if bytes < MIN_PADDED_RUN_BYTES { bytes } else { padded() }
}

/// A tile is compacted when its blocks take this many times the compacted size, so that a
/// compaction frees twice what it keeps (journal 063).
const COMPACTION_MULTIPLE: u64 = 3;
/// The multiple at which a tile is compacted where room is so short that it saves a pass over the
/// inputs (journal 024).
const EAGER_COMPACTION_MULTIPLE: u64 = 2;

/// Whether and when an owner compacts a tile's blocks into one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Compaction {
    /// Blocks are kept as they arrive.
    #[default]
    Never,
    /// Blocks are compacted when they take several times their compacted size.
    Normal,
    /// Space for shards is so short that blocks are compacted sooner, whatever memory that takes.
    Eager,
    /// Space is too short for the worst case, so a tile gets only a `multiple` of what feedback should
    /// leave of it, and is pruned whenever that is full. If pruning makes too little room, its feedback
    /// has failed (journal 1403).
    Pruning {
        /// The tile's room, as a multiple of its expected pruned size.
        multiple: u8,
        /// The number of the tile's input chunks along the reduced axes.
        draws: u64,
    },
}

impl Compaction {
    /// How the tiles of one ownership are compacted. Without feedback they cannot be pruned.
    pub(crate) fn for_ownership(self, uses_feedback: bool) -> Self {
        if self.is_pruning() && !uses_feedback { Self::Eager } else { self }
    }

    pub(crate) fn is_pruning(self) -> bool {
        matches!(self, Self::Pruning { .. })
    }

    /// The size of the block that a tile is compacted into, if it is compacted.
    pub(crate) fn compacted_bytes(self, costs: &TileCosts) -> Option<u64> {
        costs.compacted_bytes.filter(|_| self != Self::Never)
    }
}

/// How many blocks a tile can get, and how much input can go into one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockLimits {
    /// The most blocks that a tile gets.
    pub max_blocks: u64,
    /// The most blocks of a tile that carry a partial result: one for each batch.
    pub max_partials: u64,
    /// The most input chunks that go into one block.
    pub max_pieces: u64,
    /// The most elements that one input chunk has for one tile.
    pub max_piece_elements: u64,
}

impl BlockLimits {
    /// The most elements that go into one block of `tile`.
    pub(super) fn block_elements(&self, tile: &Tile) -> u64 {
        (self.max_pieces * self.max_piece_elements).min(tile.region.elements())
    }

    /// The length of the longest block of `tile`.
    pub(crate) fn block_bytes(&self, tile: &Tile, costs: &TileCosts) -> u64 {
        let values = costs.values.unwrap_or_default();
        values.bytes(self.block_elements(tile), self.max_pieces)
            + costs.partial.map_or(0, |partial| partial.block_bytes)
    }

    /// The most that the blocks of so many `elements` from so many inputs take together.
    pub(crate) fn uncompacted_bytes(&self, costs: &TileCosts, elements: u64, pieces: u64) -> u64 {
        let values = costs.values.unwrap_or_default();
        values.bytes(elements, pieces)
            + pieces.min(self.max_blocks) * (values.fixed_bytes + RECORD_OVERHEAD_BYTES)
            + pieces.min(self.max_partials) * costs.partial.map_or(0, |partial| partial.block_bytes)
    }

    /// The most that the blocks of `tile`, which overlaps `pieces` inputs, take at its owner.
    pub(crate) fn tile_bytes(
        &self,
        tile: &Tile,
        costs: &TileCosts,
        pieces: u64,
        compaction: Compaction,
    ) -> u64 {
        let uncompacted = self.uncompacted_bytes(costs, tile.region.elements(), pieces);
        let next_block = self.block_bytes(tile, costs) + RECORD_OVERHEAD_BYTES;
        if let (Compaction::Pruning { multiple, draws }, Some(feedback)) =
            (compaction, costs.feedback)
        {
            return uncompacted
                .min(u64::from(multiple) * feedback.expected_pruned_bytes(draws) + next_block);
        }
        let Some(compacted_bytes) = compaction.compacted_bytes(costs) else { return uncompacted };
        let multiple = match compaction {
            Compaction::Eager => EAGER_COMPACTION_MULTIPLE,
            _ => COMPACTION_MULTIPLE,
        };
        uncompacted.min(multiple * (compacted_bytes + RECORD_OVERHEAD_BYTES) + next_block)
    }

    /// The most that all tiles of `shard` take in a spill file.
    pub(super) fn shard_bytes(
        &self,
        sub_shuffle: &SubShuffle,
        exchange: &dyn Exchange,
        shard: u32,
        compaction: Compaction,
    ) -> u64 {
        let tiles = sub_shuffle.shard(shard).tiles.into_iter().map(|(index, _)| {
            let (tile, pieces) = (sub_shuffle.tile(index), sub_shuffle.pieces_of(index));
            spill_range_bytes(self.tile_bytes(&tile, &exchange.costs(&tile), pieces, compaction))
        });
        tiles.sum::<u64>().next_multiple_of(PAGE_BYTES)
    }
}
