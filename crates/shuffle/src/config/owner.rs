//! The memory that an owner needs, and whether it compacts its tiles.

use gridshift_runtime::size_class;
use serde::{Deserialize, Serialize};

use super::{
    limits::{Compaction, PAGE_BYTES, RECORD_OVERHEAD_BYTES, spill_range_bytes},
    sizer::{Flow, Sizer},
    stream_memory::StreamMemory,
};
use crate::{owner::child_bytes, shard_buffers::ShardBuffers};

/// Tiles are compacted only if they then need less than this share of the room.
const MAX_COMPACTED_SHARE: f64 = 0.75;
/// Unless it is eager, compaction may take at most a node's memory divided by this (journal 024).
const COMPACTION_MEMORY_DIVISOR: u64 = 2;
/// The memory that is set aside for loading a whole tile is at most a node's memory divided by
/// this. Larger tiles are streamed, unless more can be borrowed.
const FINISHING_MEMORY_DIVISOR: u64 = 4;
/// An owner buffers a tile's blocks in runs of about the tile's size divided by this.
const RUNS_PER_TILE: u64 = 8;
/// The last, partly filled runs of all tiles take at most a node's memory divided by this.
const RUN_MEMORY_DIVISOR: u64 = 2;
/// [`RUN_MEMORY_DIVISOR`] for pruned tiles. Those may fit in memory, so little of it should be wasted.
const PRUNED_RUN_MEMORY_DIVISOR: u64 = 16;
/// The longest run in which an owner buffers blocks: one huge page.
const MAX_RUN_BYTES: u64 = 2 << 20;
/// An owner's bookkeeping for one tile, without its block numbers, runs and feedback.
const TILE_ENTRY_BYTES: u64 = 512;
/// An owner's bookkeeping for one run of blocks.
const RUN_ENTRY_BYTES: u64 = 48;
/// A tile's sets of block numbers take this much for each block.
const BLOCK_ENTRY_BYTES: u64 = 2;
/// The sets of a tile with many blocks are dense, and take no more than this.
const MAX_BLOCK_SET_BYTES: u64 = 8 << 10;
/// A member's bookkeeping for one input chunk. Most is for the member that comes to lead: the
/// chunk's version, and its text in the manifest.
const INPUT_ENTRY_BYTES: u64 = 96;

/// How an owner holds blocks, and the memory that it reserves.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OwnerSizing {
    /// Whether and when a tile's blocks are compacted.
    pub compaction: Compaction,
    /// The length of the runs in which a tile's blocks are buffered and spilled.
    pub run_bytes: u64,
    /// The reservation for finishing one shard, compacting one tile or making its feedback.
    pub finishing_bytes: u64,
    /// The longest pruned block that can still be read back within `finishing_bytes`.
    pub max_pruned_bytes: u64,
    /// The reservation for one child that runs a user's function.
    pub function_bytes: u64,
    /// The reservation for what an owner knows about its tiles, their feedback included.
    pub bookkeeping_bytes: u64,
}

/// The sizes that follow for the largest tile from one choice of [`Compaction`].
struct TileSizes {
    compaction: Compaction,
    /// The most that the tile's blocks take.
    tile_bytes: u64,
    run_bytes: u64,
    longest_run_bytes: u64,
    /// The buffer in which the tile's blocks are read back one run at a time.
    streaming_bytes: u64,
    /// The buffer in which all the tile's blocks are read back at once.
    loading_bytes: u64,
    /// The memory for compacting the tile. Zero if it is not compacted.
    compacting_bytes: u64,
}

impl OwnerSizing {
    /// Uses `compaction` if that saves enough room, and fits in a share of `memory_bytes`.
    pub(super) fn new(
        sizer: &Sizer,
        flow: &Flow,
        memory_bytes: u64,
        compaction: Compaction,
    ) -> Self {
        let [kept, compacted] = [Compaction::Never, compaction.for_ownership(false)]
            .map(|compaction| TileSizes::new(sizer, flow, memory_bytes, compaction));
        let saves = (compacted.tile_bytes as f64) < kept.tile_bytes as f64 * MAX_COMPACTED_SHARE;
        // Compaction makes room for the partial results of the batches that leaving readers cut.
        let costs = &flow.candidate.costs;
        let saves = saves
            || (costs.values.is_none() || costs.partial.is_some())
                && costs.compacted_bytes.is_some();
        let fits = compaction == Compaction::Eager
            || compacted.compacting_bytes <= memory_bytes / COMPACTION_MEMORY_DIVISOR;
        // Tiles that are pruned also need the memory for the worst case, in which their feedback fails.
        let pruned =
            compaction.is_pruning().then(|| TileSizes::new(sizer, flow, memory_bytes, compaction));
        let worst = if saves && fits || pruned.is_some() { compacted } else { kept };
        let (finishing_bytes, max_pruned_bytes) =
            finishing_bytes(sizer, flow, &worst, pruned.as_ref(), memory_bytes);
        let tile = pruned.unwrap_or(worst);
        Self {
            compaction: tile.compaction,
            run_bytes: tile.run_bytes,
            finishing_bytes,
            max_pruned_bytes,
            function_bytes: child_bytes(sizer.task, &sizer.largest_tile),
            bookkeeping_bytes: bookkeeping_bytes(sizer, flow, &tile),
        }
    }
}

impl TileSizes {
    fn new(sizer: &Sizer, flow: &Flow, memory_bytes: u64, compaction: Compaction) -> Self {
        let costs = &flow.candidate.costs;
        let tile_bytes =
            flow.blocks.tile_bytes(&sizer.largest_tile, costs, sizer.max_tile_inputs, compaction);
        let divisor = costs.feedback.map_or(RUN_MEMORY_DIVISOR, |_| PRUNED_RUN_MEMORY_DIVISOR);
        let run_bytes = (tile_bytes / RUNS_PER_TILE)
            .min(memory_bytes / (divisor * max_owned_tiles(sizer, tile_bytes)));
        let run_bytes: u64 = 1 << run_bytes.clamp(PAGE_BYTES, MAX_RUN_BYTES).ilog2();
        // A block that is too long for a run makes a run by itself.
        let compacted_bytes = compaction.compacted_bytes(costs);
        let longest_run_bytes = run_bytes
            .max(flow.frames.max_bytes)
            .max(compacted_bytes.unwrap_or(0) + RECORD_OVERHEAD_BYTES)
            .next_multiple_of(PAGE_BYTES);
        // Compressed blocks are read one run at a time, and decompressed next to it.
        let staging_bytes = if flow.frames.may_compress { longest_run_bytes } else { 0 };
        let loading_bytes = size_class(spill_range_bytes(tile_bytes) + staging_bytes);
        Self {
            compaction,
            tile_bytes,
            run_bytes,
            longest_run_bytes,
            streaming_bytes: longest_run_bytes + staging_bytes,
            loading_bytes,
            compacting_bytes: compacted_bytes.map_or(0, |bytes| {
                loading_bytes + size_class(bytes) + costs.resident_work_bytes.start
            }),
        }
    }
}

/// Twice an even share of the tiles, since an owner may inherit those of others. But no more than twice
/// what it has room for, if each takes `tile_bytes`: tiles at an edge are smaller.
fn max_owned_tiles(sizer: &Sizer, tile_bytes: u64) -> u64 {
    let node = sizer.gang.node;
    let fitting = node.scratch_bytes.saturating_add(node.memory_bytes) / tile_bytes.max(1);
    let shard_tiles = sizer.task.sub_shuffle.shard(0).tiles.len() as u64;
    let even_share = sizer.tiles.div_ceil(sizer.gang.width.into());
    (2 * even_share.min(fitting.max(shard_tiles))).min(sizer.tiles)
}

/// [`OwnerSizing::finishing_bytes`] and [`OwnerSizing::max_pruned_bytes`]. They are enough to
/// load and prune a whole tile of the `pruned` sizes.
fn finishing_bytes(
    sizer: &Sizer,
    flow: &Flow,
    tile: &TileSizes,
    pruned: Option<&TileSizes>,
    memory_bytes: u64,
) -> (u64, u64) {
    let (task, costs, largest) = (sizer.task, &flow.candidate.costs, &sizer.largest_tile);
    let optional_bytes = memory_bytes / FINISHING_MEMORY_DIVISOR;
    if StreamMemory::suits(task, &*flow.candidate.exchange, &sizer.gang.tuning) {
        return (
            StreamMemory::min(task, largest, tile.streaming_bytes)
                .reservation_bytes(optional_bytes),
            tile.longest_run_bytes - RECORD_OVERHEAD_BYTES,
        );
    }
    let (fields, shard_tiles) = (task.pipeline.outputs(), task.sub_shuffle.shard(0).tiles.len());
    let result_bytes = ShardBuffers::bytes(&task.encoder, &fields, largest, shard_tiles);
    let (resident, streamed) = (&costs.resident_work_bytes, &costs.streamed_work_bytes);
    let min_bytes = size_class(tile.streaming_bytes) + streamed.start.max(resident.start);
    let ample_bytes = match pruned {
        Some(pruned) => pruned.loading_bytes + pruned.tile_bytes.next_power_of_two() + resident.end,
        None => (tile.loading_bytes + resident.end).min(optional_bytes),
    };
    // A block is read back beside its decompressed form, in a buffer whose size class adds an eighth.
    let max_pruned_bytes = tile.longest_run_bytes - RECORD_OVERHEAD_BYTES
        + ample_bytes.saturating_sub(min_bytes) / 9 * 4;
    ((result_bytes + ample_bytes.max(min_bytes)).max(tile.compacting_bytes), max_pruned_bytes)
}

fn bookkeeping_bytes(sizer: &Sizer, flow: &Flow, tile: &TileSizes) -> u64 {
    let (blocks, feedback) = (flow.blocks.max_blocks, flow.candidate.costs.feedback);
    let per_tile_bytes = TILE_ENTRY_BYTES
        + (BLOCK_ENTRY_BYTES * blocks).min(MAX_BLOCK_SET_BYTES)
        + RUN_ENTRY_BYTES * (tile.tile_bytes / tile.run_bytes).min(blocks)
        + feedback.map_or(0, |feedback| feedback.state_bytes + feedback.message_bytes);
    max_owned_tiles(sizer, tile.tile_bytes) * per_tile_bytes + INPUT_ENTRY_BYTES * sizer.inputs
}
