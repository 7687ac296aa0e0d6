//! The physical configuration of an attempt: which exchange it uses, how large its batches and
//! frames are, and how much memory and disk a member must reserve.
//!
//! ```text
//!   task, gang ─► exchange options ─► batching ─► block limits ─► frames ─┬─► reader's memory
//!                                                                         └─► owner's memory, disk
//! ```
//!
//! Each part is a function of the parts before it, and is never changed afterwards. Nothing that is
//! decided here changes the result.

mod batches;
mod block_label;
mod group_order;
mod limits;
mod long_batches;
mod owner;
mod reader;
mod sizer;
mod stream_memory;

use gridshift_formats::Source;
use gridshift_reduce::{Exchange, ExchangeOptions};
use gridshift_runtime::{Capacity, size_class};
use gridshift_tuning::Tuning;
use serde::{Deserialize, Serialize};

use self::sizer::{
    BATCHES_PER_PERMIT, MIN_INPUT_PER_OWNER_BYTES, Sizer, WIDE_BATCH_MEMORY_DIVISOR,
};
pub(crate) use self::{
    batches::{Batches, Round},
    block_label::BlockLabel,
    limits::{MIN_PADDED_RUN_BYTES, PAGE_BYTES, RECORD_OVERHEAD_BYTES, spill_range_bytes},
    stream_memory::StreamMemory,
};
pub use self::{
    batches::{Batching, Rounds},
    limits::{BlockLimits, Compaction},
    owner::OwnerSizing,
    reader::ReaderSizing,
};
use crate::Task;

const MIB: u64 = 1 << 20;
/// The room of a tile that is pruned, as multiples of what pruning should leave of it. With the second
/// it is pruned about twice as often as its feedback asks for.
const PRUNING_MULTIPLES: [u8; 2] = [4, 2];
/// Two attempts fit on a node, beside the third that admission keeps for short jobs, if the minimum of
/// each is at most its memory divided by this.
const PIPELINED_MEMORY_DIVISOR: u64 = 3;

/// The bytes in which an owner can hold shards.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardSpace {
    /// Bytes on the scratch disk.
    pub scratch_bytes: u64,
    /// Bytes of memory, which stand in for a disk that is too small.
    pub memory_bytes: u64,
}

/// The nodes that a task is sized for.
#[derive(Clone, Copy, Debug)]
pub struct Gang {
    /// The number of nodes.
    pub width: u32,
    /// The capacity of the smallest node.
    pub node: Capacity,
    /// Whether owners may send feedback to readers, where that pays.
    pub allows_feedback: bool,
    /// Whether readers may keep partial results over a batch of many inputs, where that pays.
    pub allows_long_batches: bool,
    /// The coordinator's settings.
    pub tuning: Tuning,
}

/// The physical configuration of one attempt, which all its members share.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Sizing {
    /// The options that select the exchange. It uses every one of them that is set.
    pub exchange: ExchangeOptions,
    /// How the inputs are divided into batches and rounds.
    pub batching: Batching,
    /// The number of batches.
    pub batches: u32,
    /// How many blocks a tile can get, and how large they can be.
    pub blocks: BlockLimits,
    /// The sizes of frames.
    pub frames: FrameSizing,
    /// The memory of a reader.
    pub reader: ReaderSizing,
    /// The memory of an owner, and how it holds blocks.
    pub owner: OwnerSizing,
    /// The most memory or scratch that the largest shard can need at its owner.
    pub shard_bytes: u64,
    /// The most memory or scratch that all shards together can need.
    pub total_bytes: u64,
    /// A guess at the bytes that one pass over all tiles sends.
    pub sent_bytes: u64,
}

/// The sizes of an attempt's frames.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FrameSizing {
    /// A frame is sent once its blocks take this much.
    pub target_bytes: u64,
    /// No frame is longer than this, and nor is the feedback in its acknowledgement.
    pub max_bytes: u64,
    /// Whether blocks may be compressed.
    pub may_compress: bool,
}

impl Sizing {
    /// Sizes `task` for `gang`. The result may not fit the nodes: ask [`Self::space_on`].
    pub fn new(task: &Task, source: &dyn Source, gang: Gang) -> Self {
        let sizer = Sizer::new(task, source, gang);
        let memory_bytes = gang.node.usable_bytes();
        let mut usual = sizer.size(memory_bytes, Compaction::Normal);
        if usual.space_on(gang.node).is_none() {
            // Leave more memory to the shards, at the price of small batches and slow finishing.
            usual = sizer.size(0, Compaction::Normal);
        }
        let passes = |sizing: &Self| sizing.passes(gang).unwrap_or(u64::MAX);
        if passes(&usual) == 1 {
            let fits_twice = |sizing: &Self| {
                sizing.min_reservation_bytes() <= memory_bytes / PIPELINED_MEMORY_DIVISOR
            };
            if !task.writes_much() || fits_twice(&usual) {
                return usual;
            }
            // A smaller minimum costs little, since reading and finishing borrow what is free.
            let sends_alike = |sizing: &Self| {
                (sizing.exchange, sizing.frames.may_compress)
                    == (usual.exchange, usual.frames.may_compress)
            };
            let mut smaller =
                (1..=3).map(|halvings| sizer.size(memory_bytes >> halvings, Compaction::Normal));
            let pipelined = smaller
                .find(|sizing| fits_twice(sizing) && sends_alike(sizing) && passes(sizing) == 1);
            return pipelined.unwrap_or(usual);
        }
        // Each of these costs more time than the one before, so it is used only if it saves a pass
        // (journals 024 and 1403).
        let pruning = |multiple| Compaction::Pruning {
            multiple,
            draws: task.draws(&task.sub_shuffle.tile(0), 0),
        };
        let eager = sizer.size(memory_bytes / 2, Compaction::Eager);
        let multiples = PRUNING_MULTIPLES.into_iter().filter(|_| usual.exchange.uses_feedback);
        let pruned = multiples.map(|multiple| sizer.size(memory_bytes / 2, pruning(multiple)));
        let pruned: Vec<_> = pruned.filter(|sizing| sizing.exchange.uses_feedback).collect();
        let tighter = [eager].into_iter().chain(pruned).chain([sizer.size(0, Compaction::Eager)]);
        tighter
            .filter(|sizing| sizing.owner.compaction != Compaction::Never)
            .fold(usual, |best, sizing| if passes(&sizing) < passes(&best) { sizing } else { best })
    }

    /// The least `--memory` under which `task` runs, on nodes that are otherwise like `gang`'s.
    pub fn min_memory_bytes(task: &Task, source: &dyn Source, mut gang: Gang) -> u64 {
        // The search starts below any node's memory, and takes steps of a sixteenth.
        gang.node.memory_bytes = 16 * MIB;
        loop {
            let (sizer, sized_for_bytes) = (Sizer::new(task, source, gang), gang.node.memory_bytes);
            let smallest =
                [Compaction::Normal, Compaction::Eager].map(|compaction| sizer.size(0, compaction));
            while smallest.iter().all(|sizing| sizing.space_on(gang.node).is_none()) {
                gang.node.memory_bytes += (gang.node.memory_bytes / 16).next_multiple_of(MIB);
            }
            // A larger node may own more tiles, whose bookkeeping takes more.
            if gang.node.memory_bytes == sized_for_bytes {
                return sized_for_bytes;
            }
        }
    }

    /// The widest gang of such nodes whose frames are still worth their messages (journal 030).
    pub fn max_owners(inputs: u64, chunk_bytes: u64, node: Capacity) -> u64 {
        let per_owner_bytes = MIN_INPUT_PER_OWNER_BYTES;
        let batch_bytes = (node.usable_bytes() / WIDE_BATCH_MEMORY_DIVISOR).max(chunk_bytes);
        // Each further member both shortens the batches and divides them among more owners, so a
        // frame's size falls with the square of the gang's width.
        let frames = inputs * chunk_bytes / per_owner_bytes;
        let balanced = (frames / (BATCHES_PER_PERMIT * u64::from(node.cpu_permits()))).isqrt();
        (batch_bytes / per_owner_bytes).min(balanced.max(chunk_bytes / per_owner_bytes))
    }

    /// The memory that a member reserves before it starts: the least that it can work in.
    pub fn min_reservation_bytes(&self) -> u64 {
        self.reader.fetching_bytes
            + self.reader.reading_bytes
            + 2 * self.frame_reservation_bytes()
            + self.owner.finishing_bytes
            + self.owner.function_bytes
            + self.owner.bookkeeping_bytes
    }

    /// The memory for a frame, and for the feedback that may come back in its acknowledgement.
    pub(crate) fn frame_reservation_bytes(&self) -> u64 {
        size_class(self.frames.max_bytes) * (1 + u64::from(self.exchange.uses_feedback))
    }

    /// The memory or scratch that the owner of `shard` reserves for it.
    pub(crate) fn shard_need_bytes(
        &self,
        task: &Task,
        exchange: &dyn Exchange,
        shard: u32,
        uses_feedback: bool,
    ) -> u64 {
        let compaction = self.owner.compaction.for_ownership(uses_feedback);
        self.blocks.shard_bytes(&task.sub_shuffle, exchange, shard, compaction)
    }

    /// What an otherwise idle `node` has left for shards, if that is enough for any one of them.
    pub fn space_on(&self, node: Capacity) -> Option<ShardSpace> {
        let memory_bytes = node.usable_bytes().checked_sub(self.min_reservation_bytes())?;
        let space =
            self.space_in(ShardSpace { scratch_bytes: node.scratch_bytes, memory_bytes }, node);
        Some(space).filter(|&space| self.has_shard_room(space))
    }

    /// What shards may take of the `free` bytes of a `node`. They leave some memory for a short
    /// job, unless no shard would then fit.
    pub(crate) fn space_in(&self, free: ShardSpace, node: Capacity) -> ShardSpace {
        // A buffer's size class is up to an eighth more than its length.
        let leaving = |bytes| ShardSpace {
            memory_bytes: free.memory_bytes.saturating_sub(bytes) / 9 * 8,
            ..free
        };
        let usual = leaving(node.short_job_bytes());
        // Shards that take several passes would fill all of that for long, so they leave a ninth more,
        // unless a node holds so few that this would cost over a fifth of them.
        let takes_passes =
            usual.memory_bytes.saturating_mul(self.exchange.readers.into()) < self.total_bytes;
        let modest = ShardSpace { memory_bytes: usual.memory_bytes / 9 * 8, ..usual };
        let shards_in = |space: ShardSpace| space.memory_bytes / self.shard_bytes.max(1);
        let is_modest = takes_passes && 5 * shards_in(modest) >= 4 * shards_in(usual);
        let mut spaces = is_modest.then_some(modest).into_iter().chain([usual]);
        spaces.find(|&space| self.has_shard_room(space)).unwrap_or_else(|| leaving(0))
    }

    /// What must stay free on `node` beside optional memory that is held until the attempt ends. Where
    /// memory stands in for scratch, shards need it more.
    pub(crate) fn memory_left_for_shards(&self, node: Capacity) -> u64 {
        if node.scratch_bytes >= self.shard_bytes { 0 } else { 2 * self.shard_bytes }
    }

    fn has_shard_room(&self, space: ShardSpace) -> bool {
        space.scratch_bytes.max(space.memory_bytes) >= self.shard_bytes
    }

    /// How often the inputs must be read until every shard has had an owner with room for it.
    /// `None` if no shard fits at all.
    pub fn passes(&self, gang: Gang) -> Option<u64> {
        let node_bytes = self.shard_room_bytes(gang.node)?;
        Some(self.total_bytes.div_ceil(node_bytes.saturating_mul(gang.width.into())).max(1))
    }

    /// The space of an otherwise idle `node` that whole shards can fill. `None` if no shard fits.
    pub fn shard_room_bytes(&self, node: Capacity) -> Option<u64> {
        let ShardSpace { scratch_bytes, memory_bytes } = self.space_on(node)?;
        let whole_shards = |bytes: u64| bytes / self.shard_bytes.max(1) * self.shard_bytes.max(1);
        Some(whole_shards(scratch_bytes) + whole_shards(memory_bytes))
    }
}
