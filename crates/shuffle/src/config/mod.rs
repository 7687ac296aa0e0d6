//! Cutting a task to fit its gang: how large a batch, a frame and a run are, which partials pay,
//! and how much memory a member must be sure of.
//!
//! Nothing decided here changes the answer.

mod batches;
mod sizer;

use gridshift_formats::{ReadMemory, Source};
use gridshift_grid::Tile;
use gridshift_reduce::Kernel;
use gridshift_runtime::{Capacity, size_class};
use serde::{Deserialize, Serialize};

pub(crate) use self::batches::Batches;
pub use self::batches::Batching;
use self::sizer::Sizer;
use crate::{
    Task,
    owner::{RECORD_OVERHEAD, spill_range_bytes},
};

const KIB: u64 = 1 << 10;
const MIB: u64 = 1 << 20;

/// A message costs as much as 100 KB of payload. This much input, sieved, makes three times that.
const LEAST_OWED_BYTES: u64 = 5 * MIB / 4;
/// A batch takes no more than this part of a node's memory, however many owners it must serve.
const BATCHES_IN_MEMORY: u64 = 4;
/// A reader has at least so many batches for each of its turns, so that all end together.
const BATCHES_PER_TURN: u64 = 4;

/// The bytes in which an owner can hold shards.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardSpace {
    /// Bytes on the scratch disk.
    pub scratch_bytes: u64,
    /// Bytes of memory, which stand in for a disk that is too small.
    pub memory_bytes: u64,
}

/// The nodes that a task is cut for.
#[derive(Clone, Copy, Debug)]
pub struct Gang {
    /// How many.
    pub width: u32,
    /// The smallest of them.
    pub node: Capacity,
    /// Whether readers may sieve by cut-offs, where that pays.
    pub cutoffs: bool,
    /// Whether no network lies between them.
    pub is_on_one_machine: bool,
}

/// How one attempt cuts its work.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[expect(clippy::struct_excessive_bools, reason = "each is a choice of its own")]
pub struct Sizing {
    /// How large batches are.
    pub batching: Batching,
    /// How many that makes.
    pub batches: u32,
    /// Inputs in memory at once: a whole batch, unless it is folded as it is read.
    pub read_inputs: u32,
    /// Readers fold, and send accumulators.
    pub fold: bool,
    /// Owners merge a tile's blocks when they take too much room.
    pub merge: bool,
    /// Room is so short that they merge whatever memory it takes, and twice as often.
    pub thrifty: bool,
    /// Memory is so ample that they put a merge off for longer than a sieve should need.
    pub roomy: bool,
    /// Owners send cut-offs, and readers sieve by them.
    pub sieve: bool,
    /// Bytes are cheap, so less work is spent on cut-offs.
    pub is_on_one_machine: bool,
    /// Blocks may be squeezed.
    pub squeeze: bool,
    /// The distance between decoded input chunks in a reader's buffer.
    pub stride_bytes: u64,
    /// The largest piece, which is too slow to find again for each tile.
    pub piece_elements: u64,
    /// A frame is sent once it is this long.
    pub frame_target_bytes: u64,
    /// No frame is longer.
    pub frame_bytes: u64,
    /// Owners gather a tile's blocks in runs this long.
    pub run_bytes: u64,
    /// What the source needs to read `read_inputs` chunks.
    pub read_memory: ReadMemory,
    /// Memory for fetching that many from an object store, until they are decoded.
    pub fetching_bytes: u64,
    /// Memory for one batch.
    pub reading_bytes: u64,
    /// Memory for finishing one shard, or merging one tile.
    pub finishing_bytes: u64,
    /// Memory for an owner's knowledge of its tiles.
    pub ledger_bytes: u64,
    /// The longest cut-offs of a tile.
    pub cutoff_bytes: u64,
    /// Memory for a reader's abridged copy of all cut-offs. Without it, it sends every value.
    pub sieves_bytes: u64,
    /// Room that the largest shard can need at its owner.
    pub shard_bytes: u64,
    /// Room that all shards can need.
    pub total_bytes: u64,
    /// A guess at the bytes that one pass over all tiles sends.
    pub sent_bytes: u64,
}

impl Sizing {
    /// Cuts `task` for `gang`. The result may not fit: ask [`Self::space_on`].
    pub fn new(task: &Task, source: &dyn Source, gang: Gang) -> Self {
        let sizer = Sizer::new(task, source, gang);
        let memory_bytes = gang.node.usable_bytes();
        let mut usual = sizer.cut(memory_bytes, false);
        if usual.space_on(gang.node).is_none() {
            // Leave more of the memory to the shards, at the price of small batches and many slabs.
            usual = sizer.cut(0, false);
        }
        let passes = |sizing: &Self| sizing.passes(gang).unwrap_or(u64::MAX);
        if passes(&usual) == 1 {
            return usual;
        }
        let mut thrifty = [memory_bytes / 2, 0].into_iter().map(|bytes| sizer.cut(bytes, true));
        thrifty.find(|sizing| sizing.merge && passes(sizing) < passes(&usual)).unwrap_or(usual)
    }

    /// The least `--memory` under which `task` runs, on nodes that are otherwise like `gang`'s.
    pub fn least_memory_bytes(task: &Task, source: &dyn Source, mut gang: Gang) -> u64 {
        gang.node.memory_bytes = 16 * MIB;
        let sizer = Sizer::new(task, source, gang);
        let tight = [false, true].map(|thrifty| sizer.cut(0, thrifty));
        while tight.iter().all(|sizing| sizing.space_on(gang.node).is_none()) {
            gang.node.memory_bytes += (gang.node.memory_bytes / 16).next_multiple_of(MIB);
        }
        gang.node.memory_bytes
    }

    /// The widest gang of such nodes whose frames are worth their messages.
    pub fn most_owners(inputs: u64, chunk_bytes: u64, node: Capacity) -> u64 {
        let affordable_bytes = (node.usable_bytes() / BATCHES_IN_MEMORY).max(chunk_bytes);
        // Each further member both shortens the batches and cuts them finer.
        let frames = inputs * chunk_bytes / LEAST_OWED_BYTES;
        let balanced = (frames / (BATCHES_PER_TURN * u64::from(node.cpu_permits()))).isqrt();
        (affordable_bytes / LEAST_OWED_BYTES).min(balanced.max(chunk_bytes / LEAST_OWED_BYTES))
    }

    /// The memory that a member reserves before it starts.
    pub fn min_reservation_bytes(&self) -> u64 {
        self.fetching_bytes
            + self.reading_bytes
            + 2 * self.frame_reservation_bytes()
            + self.finishing_bytes
            + self.ledger_bytes
    }

    /// The buffer that a batch's inputs are decoded into, unless they are fetched to their places.
    pub(crate) fn decoded_bytes(&self) -> u64 {
        let is_fetched = self.read_memory.fetch.is_some_and(|it| it.stored_stride_bytes.is_none());
        if is_fetched { 0 } else { u64::from(self.read_inputs) * self.stride_bytes }
    }

    /// A frame, and the cut-offs that may come back in its acknowledgement.
    pub(crate) fn frame_reservation_bytes(&self) -> u64 {
        size_class(self.frame_bytes) * (1 + u64::from(self.sieve))
    }

    /// What an otherwise idle `node` has left for shards, if that is enough for any one of them.
    pub fn space_on(&self, node: Capacity) -> Option<ShardSpace> {
        let memory_bytes = node.usable_bytes().checked_sub(self.min_reservation_bytes())?;
        let space =
            self.space_in(ShardSpace { scratch_bytes: node.scratch_bytes, memory_bytes }, node);
        Some(space).filter(|&space| self.has_shard_room(space))
    }

    /// What shards may take of the `free` bytes of a `node`. They leave some memory for a small
    /// job, unless none of them would then fit.
    pub(crate) fn space_in(&self, free: ShardSpace, node: Capacity) -> ShardSpace {
        // A buffer's size class is up to an eighth more than its length.
        let leaving = |bytes| ShardSpace {
            memory_bytes: free.memory_bytes.saturating_sub(bytes) / 9 * 8,
            ..free
        };
        let space = leaving(node.short_job_bytes());
        if self.has_shard_room(space) { space } else { leaving(0) }
    }

    fn has_shard_room(&self, space: ShardSpace) -> bool {
        space.scratch_bytes.max(space.memory_bytes) >= self.shard_bytes
    }

    /// How often the inputs must be read for every shard to have had room. `None` if none has.
    pub fn passes(&self, gang: Gang) -> Option<u64> {
        let ShardSpace { scratch_bytes, memory_bytes } = self.space_on(gang.node)?;
        let whole_shards = |bytes: u64| bytes / self.shard_bytes.max(1) * self.shard_bytes.max(1);
        let node_bytes = whole_shards(scratch_bytes) + whole_shards(memory_bytes);
        Some(self.total_bytes.div_ceil(node_bytes.saturating_mul(gang.width.into())).max(1))
    }

    /// The most that the blocks of a tile, cut from `pieces` inputs, take at its owner.
    pub(crate) fn tile_bytes(&self, kernel: &Kernel, tile: &Tile, pieces: u64) -> u64 {
        let blocks = pieces.min(self.batches.into());
        let block_bytes = self.block_bytes(kernel, tile) + RECORD_OVERHEAD;
        let unmerged = if self.fold {
            blocks * block_bytes
        } else {
            kernel.block_bound(tile.region.elements(), pieces)
                + blocks * (kernel.block_bound(0, 0) + RECORD_OVERHEAD)
        };
        // At three times the merged size, a merge frees twice what it keeps.
        let merged = kernel.merged_bound(tile).filter(|_| self.merge);
        let times = if self.thrifty { 2 } else { 3 + u64::from(self.roomy) };
        merged
            .map_or(unmerged, |bytes| unmerged.min(times * (bytes + RECORD_OVERHEAD) + block_bytes))
    }

    /// The room that a shard's owner reserves for it.
    pub(crate) fn shard_need_bytes(&self, task: &Task, kernel: &Kernel, shard: u32) -> u64 {
        let sub_shuffle = &task.sub_shuffle;
        let tiles = sub_shuffle.shard(shard).tiles.into_iter().map(|(tile, _)| {
            let pieces = sub_shuffle.input_box(tile).elements();
            spill_range_bytes(self.tile_bytes(kernel, &sub_shuffle.tile(tile), pieces))
        });
        tiles.sum::<u64>().next_multiple_of(4 * KIB)
    }

    /// The most that one batch sends to `tile`.
    fn block_bytes(&self, kernel: &Kernel, tile: &Tile) -> u64 {
        kernel.merged_bound(tile).filter(|_| self.fold).unwrap_or_else(|| {
            let pieces = u64::from(self.batching.most);
            let elements = pieces * self.piece_elements;
            kernel.block_bound(elements.min(tile.region.elements()), pieces)
        })
    }

    /// The longest run that an owner may have to read back in one go.
    pub(crate) fn longest_run_bytes(&self, kernel: &Kernel, tile: &Tile) -> u64 {
        let merged = kernel.merged_bound(tile).filter(|_| self.merge).unwrap_or(0);
        self.run_bytes.max(self.frame_bytes).max(merged + RECORD_OVERHEAD).next_multiple_of(4 * KIB)
    }
}
