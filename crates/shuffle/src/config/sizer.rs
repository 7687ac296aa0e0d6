//! Choosing an attempt's exchange, batches and frames.

use std::sync::Arc;

use gridshift_formats::Source;
use gridshift_grid::Tile;
use gridshift_reduce::{Exchange, ExchangeOptions, TileCosts};

use super::{
    Batching, BlockLimits, Compaction, FrameSizing, Gang, OwnerSizing, ReaderSizing, Rounds,
    Sizing, group_order::GroupOrder,
};
use crate::{Task, wire::frame};

/// The input that a batch should have for each owner in a wide gang, and the target length of its
/// frames if there is no feedback (journal 028).
const WIDE_FRAME_TARGET_BYTES: u64 = 3 << 20;
/// A gang with more members than this is wide: its messages cost enough to enlarge batches and
/// frames on their account (journal 028).
const MAX_NARROW_GANG: u64 = 8;
/// The target length of a frame is at most a node's memory divided by this.
const FRAME_MEMORY_DIVISOR: u64 = 128;
/// The least target length of a frame, however small the memory.
const MIN_FRAME_TARGET_BYTES: u64 = 64 << 10;
/// Blocks are compressed only if a frame is at most a node's memory divided by this, since each
/// reader needs a second one for it (journal 028).
const COMPRESSION_MEMORY_DIVISOR: u64 = 32;
/// On a lone node, compression only saves spill. So blocks are not compressed there if all of them take
/// at most a node's memory divided by this (journal 160).
const UNCOMPRESSED_MEMORY_DIVISOR: u64 = 6;
/// A lone node holds a sixth of a quantile's input if it saves processor time in place of bytes. It does
/// so only if the input is at most this many times its memory (journal 1404).
const MAX_CHEAP_INPUT_MULTIPLE: u64 = 3;
/// The least input that a batch should have for each owner. A message costs as much as 100 KB of
/// payload, and feedback shrinks this much to three times that (journal 030).
pub(crate) const MIN_INPUT_PER_OWNER_BYTES: u64 = 1280 << 10;
/// The size that batches aim for in the widest gang.
const WIDEST_BATCH_BYTES: u64 = 512 << 20;
/// The size of the first and the last batches, which are kept small (journal 022).
const RAMP_BATCH_BYTES: u64 = 1 << 20;
/// A batch may be this large however small the memory.
const MIN_BATCH_BYTES: u64 = 256 << 10;
/// A batch takes at most a node's memory divided by this, and by its CPU permits up to
/// `max_batches_sharing_memory`.
pub(super) const BATCH_MEMORY_DIVISOR: u64 = 8;
/// More CPU permits than this do not shrink a node's batches further.
const MAX_BATCHES_SHARING_MEMORY: u64 = 4;
/// In a wide gang, a node's batches may take its memory divided by this (journal 030).
pub(crate) const WIDE_BATCH_MEMORY_DIVISOR: u64 = 4;
/// There are at least this many batches for each CPU permit, so that all readers end together.
pub(crate) const BATCHES_PER_PERMIT: u64 = 4;

/// The facts about a task and its gang that a [`Sizing`] is worked out from.
pub(super) struct Sizer<'a> {
    pub task: &'a Task,
    pub source: &'a dyn Source,
    pub gang: Gang,
    /// A tile that is as large as any, on every axis.
    pub largest_tile: Tile,
    /// The most input chunks that overlap one tile.
    pub max_tile_inputs: u64,
    pub inputs: u64,
    pub tiles: u64,
    /// The decoded size of the largest input chunk.
    pub chunk_bytes: u64,
    /// The decoded size of all selected elements.
    pub selected_bytes: u64,
    pub group_order: GroupOrder,
    /// The exchanges that could be used, those that send least first. The last one needs neither
    /// feedback nor partial results, so it can always be used.
    candidates: Vec<Candidate>,
}

/// An exchange that uses all of its options.
pub(super) struct Candidate {
    pub options: ExchangeOptions,
    pub exchange: Arc<dyn Exchange>,
    /// The costs of the largest tile.
    pub costs: TileCosts,
}

impl Candidate {
    pub fn new(task: &Task, options: ExchangeOptions, largest_tile: &Tile) -> Self {
        let exchange = task.exchange(options);
        Self { options, costs: exchange.costs(largest_tile), exchange }
    }
}

/// How data flows from readers to owners. Their memory follows from this.
pub(super) struct Flow<'a> {
    pub candidate: &'a Candidate,
    pub batching: Batching,
    pub blocks: BlockLimits,
    pub frames: FrameSizing,
    batches: u32,
    sent_bytes: u64,
}

impl Sizing {
    /// Sizes `task` for `gang`, with the exchange options and the batches of an earlier attempt.
    /// `None` if those do not fit the nodes.
    pub(crate) fn with_batches(
        task: &Task,
        source: &dyn Source,
        gang: Gang,
        (options, batching): (ExchangeOptions, Batching),
        compaction: Compaction,
    ) -> Option<Self> {
        let sizer = Sizer::new(task, source, gang);
        let candidate = Candidate::new(task, options, &sizer.largest_tile);
        let size = |memory_bytes| {
            let flow = sizer.flow_with(&candidate, batching, 0, memory_bytes)?;
            let sizing = sizer.size_flow(&flow, memory_bytes, compaction);
            Some((sizing.passes(gang)?, sizing))
        };
        let sizings = [gang.node.usable_bytes(), 0].into_iter().filter_map(size);
        sizings.min_by_key(|&(passes, _)| passes).map(|(_, sizing)| sizing)
    }
}

impl<'a> Sizer<'a> {
    pub fn new(task: &'a Task, source: &'a dyn Source, gang: Gang) -> Self {
        let (sub_shuffle, element_bytes) = (&task.sub_shuffle, task.pipeline.element_bytes());
        let (largest_tile, max_tile_inputs) =
            (sub_shuffle.largest_tile(), sub_shuffle.max_pieces_per_tile());
        Self {
            candidates: candidates(task, gang, &largest_tile, max_tile_inputs),
            group_order: GroupOrder::of(&sub_shuffle.tile(0)),
            task,
            source,
            gang,
            largest_tile,
            max_tile_inputs,
            inputs: sub_shuffle.inputs().into(),
            tiles: sub_shuffle.tiles().into(),
            chunk_bytes: sub_shuffle.largest_input_elements() * element_bytes,
            selected_bytes: sub_shuffle.elements() * element_bytes,
        }
    }

    /// A sizing in which each part takes a modest share of `memory_bytes`, or else the least that
    /// it can work in. Tiles are compacted as `compaction` says, if that pays.
    pub fn size(&self, memory_bytes: u64, compaction: Compaction) -> Sizing {
        let size = |candidate| match self.flow(candidate, memory_bytes) {
            Some(flow) => Some(self.size_flow(&flow, memory_bytes, compaction)),
            None => self.size_packed(candidate, memory_bytes, compaction),
        };
        self.candidates.iter().find_map(size).expect("an exchange without options always fits")
    }

    /// Sizes `candidate` with packed partial results. Their reader takes most of the memory that it is
    /// offered, so it is offered less and less until the owner, feedback and a short job fit beside it.
    fn size_packed(
        &self,
        candidate: &Candidate,
        memory_bytes: u64,
        compaction: Compaction,
    ) -> Option<Sizing> {
        let max_bytes = self.gang.node.usable_bytes() - self.gang.node.short_job_bytes();
        (2..=8).rev().map(|eighths| memory_bytes / 8 * eighths).find_map(|offered_bytes| {
            let packed = self.packed(candidate, offered_bytes)?;
            let sizing =
                self.size_flow(&self.flow(&packed, offered_bytes)?, offered_bytes, compaction);
            (sizing.min_reservation_bytes() + sizing.reader.feedback_bytes <= max_bytes)
                .then_some(sizing)
        })
    }

    fn size_flow(&self, flow: &Flow, memory_bytes: u64, compaction: Compaction) -> Sizing {
        let Flow { candidate, batching, blocks, frames, batches, sent_bytes } = *flow;
        let owner = OwnerSizing::new(self, flow, memory_bytes, compaction);
        let sub_shuffle = &self.task.sub_shuffle;
        let (mut shard_bytes, mut total_bytes) = (0, 0);
        for shape in sub_shuffle.shard_shapes() {
            let bytes_with = |compaction| {
                blocks.shard_bytes(sub_shuffle, &*candidate.exchange, shape.example, compaction)
            };
            let bytes = bytes_with(owner.compaction);
            // A shard whose feedback fails needs room for the worst case, and must still fit somewhere.
            let unfiltered_bytes = bytes_with(owner.compaction.for_ownership(false));
            shard_bytes = bytes.max(unfiltered_bytes).max(shard_bytes);
            total_bytes += bytes * shape.count;
        }
        Sizing {
            exchange: candidate.options,
            batching,
            batches,
            blocks,
            frames,
            reader: ReaderSizing::new(self, flow),
            owner,
            shard_bytes,
            total_bytes,
            sent_bytes,
        }
    }

    /// `None` if the candidate's partial results or its feedback do not fit or do not pay.
    fn flow<'c>(&self, candidate: &'c Candidate, memory_bytes: u64) -> Option<Flow<'c>> {
        let costs = &candidate.costs;
        let (batching, partial_bytes) = match costs.partial {
            Some(partial) => self.long_batches(candidate, partial, memory_bytes)?,
            None => (self.short_batches(costs, memory_bytes), 0),
        };
        self.flow_with(candidate, batching, partial_bytes, memory_bytes)
    }

    /// `partial_bytes` are expected of all partial results. `None` if the feedback does not fit.
    fn flow_with<'c>(
        &self,
        candidate: &'c Candidate,
        batching: Batching,
        partial_bytes: u64,
        memory_bytes: u64,
    ) -> Option<Flow<'c>> {
        let costs = &candidate.costs;
        let batches = batching.batches(self.inputs as u32);
        let max_blocks = u64::from(batches) * u64::from(batching.blocks_per_batch());
        let may_flush = costs.partial.is_some_and(|partial| partial.may_flush);
        let blocks = BlockLimits {
            max_blocks,
            max_partials: if may_flush { max_blocks } else { batches.into() },
            max_pieces: batching.max_block_inputs().into(),
            max_piece_elements: self.task.sub_shuffle.largest_piece_elements(),
        };
        let frames = self.frames(costs, &blocks, memory_bytes);
        // Feedback travels in an acknowledgement, which has as much memory as a frame.
        let fits = |bytes: u64| bytes <= frames.max_bytes;
        if costs
            .feedback
            .is_some_and(|feedback| !fits(feedback.state_bytes) || !fits(feedback.message_bytes))
        {
            return None;
        }
        let share_sent = costs.feedback.map_or(1.0, |feedback| feedback.expected_share_sent);
        let value_bytes =
            costs.values.map_or(0, |_| (self.selected_bytes as f64 * share_sent) as u64);
        let sent_bytes = value_bytes + partial_bytes;
        Some(Flow { candidate, batching, blocks, frames, batches, sent_bytes })
    }

    fn is_wide(&self) -> bool {
        u64::from(self.gang.width) > MAX_NARROW_GANG
    }

    /// The input that a batch should have for each owner, before feedback and compression.
    fn input_per_owner_bytes(&self, costs: &TileCosts) -> u64 {
        if costs.values.is_some() && self.is_wide() {
            WIDE_FRAME_TARGET_BYTES
        } else {
            self.gang.tuning.frame_target_bytes
        }
    }

    /// The size of an input chunk as work. Sparse weights and contractions make a few bytes of very many.
    pub fn input_bytes(&self) -> u64 {
        let middle = self.task.pipeline.replaces_axes().then_some(self.inputs as u32 / 2);
        let read =
            middle.and_then(|input| self.source.stored_size(&self.task.sub_shuffle.input(input)));
        read.map_or(0, |(_, bytes)| bytes).max(self.chunk_bytes)
    }

    /// Batches that are read in one round. Each should fill a frame for every owner, fit in memory,
    /// and leave enough batches for every reader.
    pub fn short_batches(&self, costs: &TileCosts, memory_bytes: u64) -> Batching {
        let (width, permits) =
            (u64::from(self.gang.width), u64::from(self.gang.node.cpu_permits()));
        let filling_frames = (width * self.input_per_owner_bytes(costs))
            .clamp(self.gang.tuning.narrow_batch_bytes, WIDEST_BATCH_BYTES);
        let input_bytes = self.input_bytes();
        let balanced = (self.inputs * input_bytes / (width * permits * BATCHES_PER_PERMIT))
            .max(RAMP_BATCH_BYTES);
        let sharing = permits.min(MAX_BATCHES_SHARING_MEMORY);
        let mut affordable = (memory_bytes / (BATCH_MEMORY_DIVISOR * sharing)).max(MIN_BATCH_BYTES);
        if self.is_wide() {
            // The batches that a node reads at once, one for each CPU permit, share this memory. If
            // frames would be too small, one batch may take it all.
            let shared_bytes = memory_bytes / WIDE_BATCH_MEMORY_DIVISOR;
            let needed_bytes = width * MIN_INPUT_PER_OWNER_BYTES + self.chunk_bytes / 2;
            affordable = affordable.max(shared_bytes / permits).max(needed_bytes.min(shared_bytes));
        }
        let batch_bytes = filling_frames.min(balanced).min(affordable);
        let inputs = (batch_bytes / input_bytes)
            .clamp(1, self.inputs.min(self.gang.tuning.max_batch_inputs));
        Batching {
            min_inputs: (RAMP_BATCH_BYTES / input_bytes).clamp(1, inputs) as u32,
            max_inputs: inputs as u32,
            batches_in_flight: self.gang.width * self.gang.node.batches_in_flight(),
            ramps_up: costs.feedback.is_some(),
            rounds: Rounds::One,
        }
    }

    fn frames(&self, costs: &TileCosts, blocks: &BlockLimits, memory_bytes: u64) -> FrameSizing {
        let full_bytes = match costs.feedback {
            Some(_) => self.gang.tuning.frame_target_bytes,
            None => self.input_per_owner_bytes(costs),
        };
        let target_bytes = (memory_bytes / FRAME_MEMORY_DIVISOR)
            .clamp(MIN_FRAME_TARGET_BYTES, full_bytes)
            .min(blocks.max_pieces * self.chunk_bytes);
        let max_bytes = frame::max_len(target_bytes, blocks.block_bytes(&self.largest_tile, costs));
        let stays_in_memory = self.gang.width == 1
            && self.selected_bytes <= memory_bytes / UNCOMPRESSED_MEMORY_DIVISOR;
        let may_compress = costs.values.is_some()
            && !stays_in_memory
            && max_bytes <= memory_bytes / COMPRESSION_MEMORY_DIVISOR;
        FrameSizing { target_bytes, max_bytes, may_compress }
    }
}

/// The exchanges that `task` could use on `gang`, those that send least first.
fn candidates(
    task: &Task,
    gang: Gang,
    largest_tile: &Tile,
    max_tile_inputs: u64,
) -> Vec<Candidate> {
    let min_inputs = gang.tuning.min_inputs_for_feedback * u64::from(gang.width);
    let (selected_bytes, readers) =
        (task.sub_shuffle.elements() * task.pipeline.element_bytes(), gang.width);
    let has_cheap_bytes =
        readers == 1 && selected_bytes / MAX_CHEAP_INPUT_MULTIPLE <= gang.node.usable_bytes();
    let first_tile = task.sub_shuffle.tile(0);
    let feedback_pays = |exchange: &dyn Exchange| {
        gang.allows_feedback
            && max_tile_inputs >= min_inputs
            && !exchange.feedback_schedule(&first_tile, task.draws(&first_tile, 0)).is_empty()
    };
    let candidate = |(aggregates_at_readers, uses_feedback)| {
        let options = ExchangeOptions {
            aggregates_at_readers,
            partial_memory_ppm: None,
            uses_feedback,
            has_cheap_bytes,
            readers,
        };
        let candidate = Candidate::new(task, options, largest_tile);
        let Candidate { exchange, costs, .. } = &candidate;
        let is_usable = costs.partial.is_some() == aggregates_at_readers
            && costs.feedback.is_some() == uses_feedback
            && (!uses_feedback || feedback_pays(&**exchange));
        is_usable.then_some(candidate)
    };
    // Each pair is `(aggregates_at_readers, uses_feedback)`. Feedback alone comes first: its short
    // batches balance better, and less is read again when a node is lost.
    [(false, true), (true, true), (true, false), (false, false)]
        .into_iter()
        .filter(|&(aggregates_at_readers, _)| gang.allows_long_batches || !aggregates_at_readers)
        .filter_map(candidate)
        .collect()
}
