//! Choosing an attempt's exchange, batches and frames.

use std::sync::Arc;

use gridshift_formats::Source;
use gridshift_grid::Tile;
use gridshift_reduce::{Exchange, ExchangeOptions, MAX_BLOCKS_PER_BATCH, PartialCosts, TileCosts};
use gridshift_tuning::tuning;

use super::{
    Batching, BlockLimits, Compaction, FrameSizing, Gang, OwnerSizing, ReaderSizing, Rounds, Sizing,
};
use crate::{Task, wire::frame};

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
    selected_bytes: u64,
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

/// How data flows from readers to owners. Their memory follows from this.
pub(super) struct Flow<'a> {
    pub candidate: &'a Candidate,
    pub batching: Batching,
    pub blocks: BlockLimits,
    pub frames: FrameSizing,
    batches: u32,
    sent_bytes: u64,
}

impl<'a> Sizer<'a> {
    pub fn new(task: &'a Task, source: &'a dyn Source, gang: Gang) -> Self {
        let (sub_shuffle, element_bytes) = (&task.sub_shuffle, task.encoding.dtype.bytes() as u64);
        let tile_inputs =
            (0..sub_shuffle.tiles()).map(|tile| sub_shuffle.input_box(tile).elements());
        let (largest_tile, max_tile_inputs) =
            (sub_shuffle.largest_tile(), tile_inputs.max().unwrap_or(0));
        Self {
            candidates: candidates(task, gang, &largest_tile, max_tile_inputs),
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
        let flow = self.candidates.iter().find_map(|candidate| self.flow(candidate, memory_bytes));
        let flow = flow.expect("an exchange without options always fits");
        let Flow { candidate, batching, blocks, frames, batches, sent_bytes } = flow;
        let owner = OwnerSizing::new(self, &flow, memory_bytes, compaction);
        let sub_shuffle = &self.task.sub_shuffle;
        let shards = (0..sub_shuffle.shards()).map(|shard| {
            blocks.shard_bytes(sub_shuffle, &*candidate.exchange, shard, owner.compaction)
        });
        let (shard_bytes, total_bytes) =
            shards.fold((0, 0), |(largest, total), bytes| (bytes.max(largest), total + bytes));
        Sizing {
            exchange: candidate.options,
            batching,
            batches,
            blocks,
            frames,
            reader: ReaderSizing::new(self, &flow),
            owner,
            shard_bytes,
            total_bytes,
            sent_bytes,
        }
    }

    /// `None` if the candidate's partial results or its feedback do not fit or do not pay.
    fn flow<'c>(&self, candidate: &'c Candidate, memory_bytes: u64) -> Option<Flow<'c>> {
        let costs = &candidate.costs;
        let short = self.short_batches(costs, memory_bytes);
        let (batching, partial_bytes) = match costs.partial {
            Some(partial) => self.long_batches(short, costs, partial, memory_bytes)?,
            None => (short, 0),
        };
        let batches = batching.batches(self.inputs as u32);
        let blocks = BlockLimits {
            max_blocks: u64::from(batches) * u64::from(batching.blocks_per_batch()),
            max_partials: batches.into(),
            max_pieces: batching.max_block_inputs().into(),
            max_piece_elements: self.task.sub_shuffle.largest_piece_elements(),
        };
        let frames = self.frames(costs, &blocks, memory_bytes);
        // Feedback travels in an acknowledgement, which has as much memory as a frame.
        let fits = |bytes: u64| bytes <= frames.max_bytes;
        if costs.feedback.is_some_and(|it| !fits(it.state_bytes) || !fits(it.message_bytes)) {
            return None;
        }
        let share_sent = costs.feedback.map_or(1.0, |feedback| feedback.expected_share_sent);
        let value_bytes =
            costs.values.map_or(0, |_| (self.selected_bytes as f64 * share_sent) as u64);
        let sent_bytes = value_bytes + partial_bytes;
        Some(Flow { candidate, batching, blocks, frames, batches, sent_bytes })
    }

    fn is_wide(&self) -> bool {
        u64::from(self.gang.width) > tuning().shuffle.max_narrow_gang
    }

    /// The input that a batch should have for each owner, before feedback and compression.
    fn input_per_owner_bytes(&self, costs: &TileCosts) -> u64 {
        let tuning = &tuning().shuffle;
        if costs.values.is_some() && self.is_wide() {
            tuning.wide_frame_target_bytes
        } else {
            tuning.frame_target_bytes
        }
    }

    /// Batches that are read in one round. Each should fill a frame for every owner, fit in memory,
    /// and leave enough batches for every reader.
    fn short_batches(&self, costs: &TileCosts, memory_bytes: u64) -> Batching {
        let tuning = &tuning().shuffle;
        let (width, permits) =
            (u64::from(self.gang.width), u64::from(self.gang.node.cpu_permits()));
        let filling_frames = (width * self.input_per_owner_bytes(costs))
            .clamp(tuning.narrow_batch_bytes, tuning.widest_batch_bytes);
        let balanced = (self.inputs * self.chunk_bytes
            / (width * permits * tuning.batches_per_permit))
            .max(tuning.ramp_batch_bytes);
        let sharing = permits.min(tuning.max_batches_sharing_memory);
        let mut affordable =
            (memory_bytes / (tuning.batch_memory_divisor * sharing)).max(tuning.min_batch_bytes);
        if self.is_wide() {
            // The batches that a node reads at once, one for each CPU permit, share this memory. If
            // frames would be too small, one batch may take it all.
            let shared_bytes = memory_bytes / tuning.wide_batch_memory_divisor;
            let needed_bytes = width * tuning.min_input_per_owner_bytes + self.chunk_bytes / 2;
            affordable = affordable.max(shared_bytes / permits).max(needed_bytes.min(shared_bytes));
        }
        let batch_bytes = filling_frames.min(balanced).min(affordable);
        let inputs =
            (batch_bytes / self.chunk_bytes).clamp(1, self.inputs.min(tuning.max_batch_inputs));
        Batching {
            min_inputs: (tuning.ramp_batch_bytes / self.chunk_bytes).clamp(1, inputs) as u32,
            max_inputs: inputs as u32,
            batches_in_flight: self.gang.width * self.gang.node.batches_in_flight(),
            ramps_up: costs.feedback.is_some(),
            rounds: Rounds::One,
        }
    }

    /// Batches so long that their partial results are worth sending, which are read in rounds like
    /// the `short` batches. Also returns the expected bytes of all partial results. `None` if those
    /// do not fit in memory or save too little.
    fn long_batches(
        &self,
        short: Batching,
        costs: &TileCosts,
        partial: PartialCosts,
        memory_bytes: u64,
    ) -> Option<(Batching, u64)> {
        let (aggregation, tuning) = (&tuning().reduce, &tuning().shuffle);
        let (width, permits) =
            (u64::from(self.gang.width), u64::from(self.gang.node.cpu_permits()));
        let per_batch_bytes = partial.expected_block_bytes * self.tiles;
        let wanted = self.selected_bytes / aggregation.gain / per_batch_bytes.max(1);
        // A last wave of batches that used only some of the CPU permits would leave the others idle.
        let wave = width * permits;
        let batches = if wanted > wave {
            (wanted / wave).min(tuning.batches_per_permit) * wave
        } else {
            wanted.max(width)
        };
        let mut inputs = self.inputs.div_ceil(batches).max(short.max_inputs.into());
        // Each round is a pass over all partial results, which are several times as large as an input.
        let affordable = memory_bytes / (tuning.batch_memory_divisor * permits) / self.chunk_bytes;
        let round =
            aggregation.round_inputs.min(affordable).min(inputs).max(short.max_inputs.into());
        let rounds = if costs.values.is_some() {
            // Half of the blocks are left for the first rounds, which are shorter.
            inputs = inputs.min(round * u64::from(MAX_BLOCKS_PER_BATCH / 2));
            Rounds::SendEach { min_inputs: short.min_inputs, max_inputs: round as u32 }
        } else {
            Rounds::SendLast { inputs: round as u32 }
        };
        let sent_bytes = batches.max(self.inputs.div_ceil(inputs)) * per_batch_bytes;
        let fits = partial.memory_bytes.checked_mul(self.tiles)?
            <= memory_bytes / tuning.partial_memory_divisor
            && partial.block_bytes <= memory_bytes / tuning.partial_block_divisor;
        let pays = sent_bytes as f64 <= self.selected_bytes as f64 * tuning.max_partial_share_sent;
        let inputs = inputs as u32;
        let batching =
            Batching { min_inputs: inputs, max_inputs: inputs, ramps_up: false, rounds, ..short };
        (fits && pays).then_some((batching, sent_bytes))
    }

    fn frames(&self, costs: &TileCosts, blocks: &BlockLimits, memory_bytes: u64) -> FrameSizing {
        let tuning = &tuning().shuffle;
        let full_bytes = match costs.feedback {
            Some(_) => tuning.frame_target_bytes,
            None => self.input_per_owner_bytes(costs),
        };
        let target_bytes = (memory_bytes / tuning.frame_memory_divisor)
            .clamp(tuning.min_frame_target_bytes, full_bytes)
            .min(blocks.max_pieces * self.chunk_bytes);
        let max_bytes = frame::max_len(target_bytes, blocks.block_bytes(&self.largest_tile, costs));
        let may_compress =
            costs.values.is_some() && max_bytes <= memory_bytes / tuning.compression_memory_divisor;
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
    let min_inputs = tuning().shuffle.min_inputs_for_feedback * u64::from(gang.width);
    let first_tile = task.sub_shuffle.tile(0);
    let feedback_pays = |exchange: &dyn Exchange| {
        gang.allows_feedback
            && max_tile_inputs >= min_inputs
            && !exchange.feedback_schedule(&first_tile, task.draws(&first_tile, 0)).is_empty()
    };
    let candidate = |(aggregates_at_readers, uses_feedback)| {
        let is_on_one_machine = gang.is_on_one_machine;
        let options = ExchangeOptions { aggregates_at_readers, uses_feedback, is_on_one_machine };
        let exchange = task.exchange(options);
        let costs = exchange.costs(largest_tile);
        let is_usable = costs.partial.is_some() == aggregates_at_readers
            && costs.feedback.is_some() == uses_feedback
            && (!uses_feedback || feedback_pays(&*exchange));
        is_usable.then_some(Candidate { options, exchange, costs })
    };
    // Each pair is `(aggregates_at_readers, uses_feedback)`. Feedback alone comes first: its short
    // batches balance better, and less is read again when a node is lost.
    [(false, true), (true, true), (true, false), (false, false)]
        .into_iter()
        .filter(|&(aggregates_at_readers, _)| gang.allows_long_batches || !aggregates_at_readers)
        .filter_map(candidate)
        .collect()
}
