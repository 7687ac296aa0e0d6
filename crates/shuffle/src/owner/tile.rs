//! One tile at its owner: which blocks it is missing, and what it does with the next one.

use std::{collections::BTreeSet, ops::Range, sync::Arc};

use bytes::Bytes;
use gridshift_events::Event;
use gridshift_grid::Tile;
use gridshift_reduce::{BandAssembler, BlockSet, Feedback, Received, TileCosts, TileCounts};
use gridshift_runtime::{Buffer, NodeId, Reservation, size_class};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::{
    context::OwnerContext,
    error::ShardError,
    lacking::Lacking,
    spill::SpillError,
    tile_buffer::{TileBuffer, counted_bytes},
};
use crate::{
    config::{BlockLimits, Compaction},
    receipts::ReadSummary,
    wire::{
        BatchSet,
        frame::BlockHeader,
        link::{FeedbackMessage, compress_feedback},
    },
};

/// Rather than spill, a tile is pruned again once it has grown by this multiple of what pruning left.
/// Pruning sooner costs more processor time than the spill (journal 1402).
const MIN_GROWTH_TO_PRUNE: u64 = 2;

/// If pruning leaves more than this share of a full tile, it would soon be full again.
const MAX_SHARE_LEFT_WHEN_FULL: f64 = 0.875;

/// What became of a block.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum InsertOutcome {
    /// The tile has this block already, or does not expect it, or the block only carried feedback.
    Dropped,
    /// The tile must be compacted first. Nothing has changed.
    NeedsCompaction,
    Kept,
    /// The block was kept, and the tile now has a large enough sample for new feedback.
    FeedbackDue,
    /// The block was kept, and it was the tile's last.
    Complete,
}

/// The numbers of the blocks that a tile is missing. They have a lock of their own: no batch is
/// handed out during an inventory, and the tile's lock may be held for long (journal 040).
pub(super) type MissingBlocks = Arc<Mutex<Lacking>>;

pub(super) struct OwnedTile {
    index: u32,
    tile: Tile,
    /// The numbers of all the blocks that the tile must get.
    expected: Arc<BlockSet>,
    /// The blocks that are not in `buffer`. This, `buffer` and `summary` change together or not at
    /// all.
    missing: MissingBlocks,
    buffer: TileBuffer,
    /// The sum of what readers have reported of the blocks in `buffer`.
    pub summary: ReadSummary,
    /// Whether the tile's ownership may use feedback.
    uses_feedback: bool,
    /// For each step of the schedule, the number of elements at whose arrival its feedback is due.
    feedback_due_at: Vec<u64>,
    /// The newest feedback, with its message compressed.
    feedback: Option<Feedback>,
    /// The step of the message in `feedback`, which an earlier owner may have made. 0 without one.
    step: u8,
    /// The bytes that the blocks took after the last attempt to prune them, if there was one.
    pruned_bytes: Option<u64>,
    /// The readers that have already received the current feedback.
    informed: BTreeSet<NodeId>,
    /// Whether the tile has taken in feedback that an earlier owner made.
    has_inherited: bool,
}

/// What a checkpoint has of a tile besides its blocks.
#[derive(PartialEq, Serialize, Deserialize)]
pub(super) struct TileState {
    missing: Lacking,
    summary: ReadSummary,
    uses_feedback: bool,
    feedback: Option<Feedback>,
    step: u8,
    pruned_bytes: Option<u64>,
}

impl TileState {
    /// Whether the blocks may have been filtered, even by feedback that never reached the tile.
    pub fn has_feedback(&self) -> bool {
        self.uses_feedback
    }
}

impl OwnedTile {
    pub fn new(
        context: &OwnerContext,
        index: u32,
        expected: Arc<BlockSet>,
        buffer: TileBuffer,
        uses_feedback: bool,
    ) -> Self {
        let tile = context.sub_shuffle().tile(index);
        let mut feedback_due_at = Vec::new();
        if uses_feedback && context.sizing().exchange.uses_feedback {
            let draws = context.attempt.task.draws(&tile, index);
            let (shares, elements) =
                (context.exchange.feedback_schedule(&tile, draws), tile.region.elements() as f64);
            feedback_due_at.extend(shares.iter().map(|share| ((share * elements) as u64).max(1)));
        }
        Self {
            index,
            tile,
            missing: Arc::new(Mutex::new(Lacking::all_of(&expected))),
            expected,
            buffer,
            summary: ReadSummary::default(),
            uses_feedback,
            feedback_due_at,
            feedback: None,
            step: 0,
            pruned_bytes: None,
            informed: BTreeSet::new(),
            has_inherited: false,
        }
    }

    pub fn is_complete(&self) -> bool {
        self.missing.lock().blocks.is_empty()
    }

    pub fn missing(&self) -> MissingBlocks {
        self.missing.clone()
    }

    /// `None` once the tile has been finished, which frees its blocks.
    pub fn state(&self) -> Option<TileState> {
        // No `..` here: whoever adds a field must decide whether a checkpoint needs it.
        let Self {
            index: _,
            tile: _,
            expected: _,
            informed: _,
            has_inherited: _,
            missing,
            buffer,
            summary,
            uses_feedback,
            feedback_due_at: _,
            feedback,
            step,
            pruned_bytes,
        } = self;
        (summary.elements == 0 || !buffer.run_lens().is_empty()).then(|| TileState {
            missing: missing.lock().clone(),
            summary: *summary,
            uses_feedback: *uses_feedback,
            feedback: feedback.clone(),
            step: *step,
            pruned_bytes: *pruned_bytes,
        })
    }

    /// Drops all blocks, and takes on `state`. The blocks that were saved with it must be restored next.
    pub fn reset(&mut self, state: TileState) {
        self.buffer.clear();
        TileState {
            missing: *self.missing.lock(),
            summary: self.summary,
            uses_feedback: _,
            feedback: self.feedback,
            step: self.step,
            pruned_bytes: self.pruned_bytes,
        } = state;
    }

    /// Adds a block that the tile's state counts already. Returns false if there is no room for it.
    pub fn restore_block(
        &mut self,
        context: &OwnerContext,
        block: &[u8],
    ) -> Result<bool, SpillError> {
        // A node with more memory may have pruned into a block that this one could not read back.
        let codec = context.exchange.codec();
        let len = codec.decompressed_len(block).unwrap_or(block.len());
        if len as u64 > context.sizing().owner.max_pruned_bytes
            || !self.buffer.has_room_for(codec, block)
        {
            return Ok(false);
        }
        self.buffer.push(context, block).map(|()| true)
    }

    /// Inserts a block. If the tile must be compacted first, that uses up `reservation`, and without
    /// one nothing happens.
    pub fn insert(
        &mut self,
        context: &OwnerContext,
        header: &BlockHeader,
        block: &[u8],
        reservation: &mut Option<Reservation>,
    ) -> Result<InsertOutcome, ShardError> {
        if header.is_feedback() {
            self.inherit_feedback(context, FeedbackMessage::step_in(header), block)?;
            return Ok(InsertOutcome::Dropped);
        }
        match self.try_insert(context, header, block)? {
            InsertOutcome::NeedsCompaction if let Some(reservation) = reservation.take() => {
                self.make_room(context, block, reservation)?;
                Ok(self.try_insert(context, header, block)?)
            }
            outcome => Ok(outcome),
        }
    }

    /// Prunes or compacts the tile, before it takes `block`.
    fn make_room(
        &mut self,
        context: &OwnerContext,
        block: &[u8],
        reservation: Reservation,
    ) -> Result<(), ShardError> {
        if self.is_sized_for_pruning(context) {
            let codec = context.exchange.codec();
            let was_full = !self.buffer.has_room_for(codec, block);
            let max_bytes = self.buffer.max_replacement_bytes() as f64 * MAX_SHARE_LEFT_WHEN_FULL;
            self.tighten(context, reservation)?;
            let frees_little = self.buffer.max_replacement_bytes() as f64 > max_bytes;
            if was_full && frees_little || !self.buffer.has_room_for(codec, block) {
                return Err(gridshift_reduce::Error::FeedbackFailed.into());
            }
            Ok(())
        } else if self.is_worth_pruning(context) {
            self.tighten(context, reservation).map(drop)
        } else {
            self.compact(context, reservation)
        }
    }

    /// Whether the tile has room only for what its feedback should leave of it.
    fn is_sized_for_pruning(&self, context: &OwnerContext) -> bool {
        self.uses_feedback && context.sizing().owner.compaction.is_pruning()
    }

    /// Takes in a feedback `message` of an earlier owner, by which blocks were filtered. If it is of a
    /// later `step` than the tile's own, readers get it from now on.
    fn inherit_feedback(
        &mut self,
        context: &OwnerContext,
        step: u8,
        message: &[u8],
    ) -> Result<(), ShardError> {
        if self.is_complete() || self.feedback_due_at.is_empty() {
            return Ok(());
        }
        let feedback = self.feedback.get_or_insert_default();
        context.exchange.receiver(&self.tile).inherit(feedback, message)?;
        self.has_inherited = true;
        if step > self.step {
            (self.step, feedback.message) = (step, compress_feedback(message));
            self.informed.clear();
        }
        Ok(())
    }

    /// The last step of the schedule that enough elements have arrived for.
    fn due_step(&self) -> u8 {
        self.feedback_due_at.partition_point(|&due| due <= self.summary.elements) as u8
    }

    fn try_insert(
        &mut self,
        context: &OwnerContext,
        header: &BlockHeader,
        block: &[u8],
    ) -> Result<InsertOutcome, SpillError> {
        let (batches, codec) = (&context.batches, context.exchange.codec());
        let label = batches.label(header.number);
        let is_lacking = self.missing.lock().includes(batches, &self.expected, label);
        if !is_lacking || label.is_cut && !self.can_spare(context, counted_bytes(codec, block)) {
            return Ok(InsertOutcome::Dropped);
        }
        if self.should_compact_before(context, block) {
            return Ok(InsertOutcome::NeedsCompaction);
        }
        self.buffer.push(context, block)?;
        self.missing.lock().remove(batches, label);
        let step_before = self.due_step().max(self.step);
        self.summary += header.summary;
        Ok(if self.is_complete() {
            InsertOutcome::Complete
        } else if self.due_step() > step_before {
            InsertOutcome::FeedbackDue
        } else {
            InsertOutcome::Kept
        })
    }

    /// Whether the blocks that are yet to come are sure of their room, if a cut takes `bytes` of it.
    fn can_spare(&self, context: &OwnerContext, bytes: u64) -> bool {
        if self.is_sized_for_pruning(context)
            || context.compacts_cuts(&self.tile, self.buffer.limit_bytes())
        {
            return true;
        }
        let (costs, limits) = (self.costs(context), context.sizing().blocks);
        let blocks = &self.missing.lock().blocks;
        let batches: BatchSet =
            blocks.iter().map(|block| context.batches.of_block(block)).collect();
        let may_flush = costs.partial.is_some_and(|partial| partial.may_flush);
        let max_partials = if may_flush { blocks.len() } else { batches.len() } as u64;
        let to_come = BlockLimits { max_blocks: blocks.len() as u64, max_partials, ..limits };
        let elements = self.tile.region.elements().saturating_sub(self.summary.elements);
        let pieces =
            context.sub_shuffle().pieces_of(self.index).min(to_come.max_blocks * limits.max_pieces);
        bytes + to_come.uncompacted_bytes(&costs, elements, pieces) <= self.buffer.free_bytes()
    }

    /// Whether a tile that was restored has room for the rest. A larger node may have taken more cuts.
    pub fn has_room_for_the_rest(&self, context: &OwnerContext) -> bool {
        let has_cuts = !self.missing.lock().cuts.is_empty();
        !has_cuts || self.can_spare(context, 0)
    }

    /// Compaction is due when the tile's reservation is used up, or when it would free so much of the
    /// tile's memory that it beats a spill.
    fn should_compact_before(&mut self, context: &OwnerContext, block: &[u8]) -> bool {
        let can_compact = context.sizing().owner.compaction != Compaction::Never;
        if !self.buffer.has_room_for(context.exchange.codec(), block) {
            return can_compact;
        }
        let resident_bytes = self.buffer.resident_bytes();
        !self.buffer.make_room_in_memory(context, block)
            && (self.is_worth_pruning(context)
                || can_compact
                    && !self.is_sized_for_pruning(context)
                    && self
                        .costs(context)
                        .compacted_bytes
                        .is_some_and(|bytes| resident_bytes > 2 * bytes + 64))
    }

    fn is_worth_pruning(&self, context: &OwnerContext) -> bool {
        self.pruned_bytes.is_some_and(|bytes| {
            let growth_bytes = bytes * MIN_GROWTH_TO_PRUNE;
            self.buffer.resident_bytes()
                > bytes + growth_bytes.max(context.sizing().owner.run_bytes)
        })
    }

    fn costs(&self, context: &OwnerContext) -> TileCosts {
        context.exchange.costs(&self.tile)
    }

    fn compacted_bytes(&self, context: &OwnerContext) -> u64 {
        self.costs(context).compacted_bytes.unwrap_or(0)
    }

    /// Replaces all blocks by one. `reservation` is as large as the attempt's for finishing.
    fn compact(
        &mut self,
        context: &OwnerContext,
        mut reservation: Reservation,
    ) -> Result<(), ShardError> {
        let (buffer_pool, codec) = (&context.budgets.buffer_pool, context.exchange.codec());
        let mut compacted = buffer_pool.carve(&mut reservation, self.compacted_bytes(context));
        let mut loaded = buffer_pool.buffer(reservation, self.buffer.loading_bytes() as usize);
        let (receiver, work_bytes) =
            (context.exchange.receiver(&self.tile), loaded.leftover_bytes());
        let compact = |blocks: &[&[u8]]| {
            receiver.compact(blocks, self.feedback.as_ref(), work_bytes, &mut compacted)
        };
        let len = self.buffer.load(codec, &mut loaded, compact)?;
        Event::TileCompacted { tile: self.index.into(), bytes: len }.emit();
        Ok(self.replace_blocks(context, &compacted[..len], &mut loaded)?)
    }

    /// Replaces all blocks by `block`. It is compressed if they were, in the `spare` memory.
    fn replace_blocks(
        &mut self,
        context: &OwnerContext,
        block: &[u8],
        spare: &mut [u8],
    ) -> Result<(), SpillError> {
        let codec = self.buffer.is_compressed().then(|| context.exchange.codec());
        let compressed = codec.and_then(|codec| codec.compress(block, spare));
        self.buffer.clear();
        self.buffer.push(context, compressed.map_or(block, |len| &spare[..len]))
    }

    /// Spills all of the tile's blocks that are in memory.
    pub fn evict(&mut self, context: &OwnerContext) -> Result<(), SpillError> {
        self.buffer.evict(context)
    }

    /// The memory in which this tile is worked on at full speed.
    pub fn workspace_bytes(&self, context: &OwnerContext) -> u64 {
        size_class(self.ample_bytes(context)) + self.work_bytes(context).end
    }

    /// The length of a buffer for reading its blocks back at full speed. It is rounded up, so that
    /// the buffer pool can reuse one buffer for many tiles.
    fn ample_bytes(&self, context: &OwnerContext) -> u64 {
        let buffer = &self.buffer;
        match if context.is_single_pass { buffer.streaming_bytes() } else { buffer.loading_bytes() }
        {
            0 => 0,
            len => len.next_power_of_two().min(buffer.limit_bytes()).max(len),
        }
    }

    /// From the least memory that the receiver needs, however it gets the blocks, to the most that
    /// it can use if they are all in memory.
    fn work_bytes(&self, context: &OwnerContext) -> Range<u64> {
        let TileCosts { resident_work_bytes, streamed_work_bytes, .. } = self.costs(context);
        let least = resident_work_bytes.start.max(streamed_work_bytes.start);
        least..resident_work_bytes.end.max(least)
    }

    /// Makes a buffer in `reservation` for reading back and decompressing the blocks: all of them at
    /// once if they fit. The rest of the reservation is for the receiver.
    pub fn workspace(&self, context: &OwnerContext, reservation: Reservation) -> Buffer {
        let (work, buffer) = (self.work_bytes(context), &self.buffer);
        let choices = [(self.ample_bytes(context), work.end), (buffer.loading_bytes(), work.start)];
        let fitting =
            choices.into_iter().find(|&(len, work)| size_class(len) + work <= reservation.bytes());
        if fitting.is_none() && !context.is_single_pass {
            // The receiver will stream all blocks several times.
            buffer.expect_rereads();
        }
        let len = fitting.map_or(buffer.streaming_bytes(), |(len, _)| len);
        context.budgets.buffer_pool.buffer(reservation, len as usize)
    }

    /// Makes the feedback that the schedule asks for, unless the tile has it already.
    pub fn update_feedback(
        &mut self,
        context: &OwnerContext,
        reservation: Reservation,
    ) -> Result<(), ShardError> {
        if self.is_complete() || self.due_step() <= self.step {
            return Ok(());
        }
        let message = self.tighten(context, reservation)?;
        self.feedback.get_or_insert_default().message = compress_feedback(&message);
        self.step = self.due_step();
        self.informed.clear();
        Ok(())
    }

    /// Makes a new state of the feedback from all the blocks so far, and prunes them to what it leaves
    /// of them (journal 116). Returns its message, which readers need not get.
    fn tighten(
        &mut self,
        context: &OwnerContext,
        mut reservation: Reservation,
    ) -> Result<Bytes, ShardError> {
        let max_len =
            self.buffer.max_replacement_bytes().min(context.sizing().owner.max_pruned_bytes);
        // The pruned block gets what is spare. If that is little, streaming the blocks makes more.
        let min_bytes = size_class(self.buffer.streaming_bytes()) + self.work_bytes(context).start;
        let spare_bytes = (reservation.bytes().saturating_sub(min_bytes) / 2)
            .min(max_len)
            .max(reservation.bytes().saturating_sub(self.workspace_bytes(context)));
        // Lengths are powers of two, so that the buffer pool can reuse one buffer for many tiles.
        let len =
            spare_bytes.checked_ilog2().map_or(0, |log| 1 << log).min(max_len.next_power_of_two());
        let mut pruned =
            context.budgets.buffer_pool.carve(&mut reservation, if len < 8 { 0 } else { len });
        let len = pruned.len().min(max_len as usize);
        let mut workspace = self.workspace(context, reservation);
        let (work_bytes, feedback) = (workspace.leftover_bytes(), self.feedback.as_ref());
        let draws = context.attempt.task.draws(&self.tile, self.index);
        let (newer, pruned_len) =
            self.buffer.open(context.exchange.codec(), &mut workspace, |blocks| {
                let sample = Received { blocks, feedback, work_bytes };
                context.exchange.receiver(&self.tile).feedback(sample, draws, &mut pruned[..len])
            })?;
        // Inherited feedback comes from another sample, so this one may lie outside it by chance.
        if newer.has_missed && self.due_step() > self.step && !self.has_inherited {
            // The sooner the tile starts again, the less must be read twice (journal 155).
            return Err(gridshift_reduce::Error::FeedbackFailed.into());
        }
        let message = self.feedback.take().unwrap_or_default().message;
        self.feedback = Some(Feedback { message, ..newer });
        if let Some(len) = pruned_len {
            Event::TilePruned { tile: self.index.into(), bytes: len }.emit();
            self.replace_blocks(context, &pruned[..len], &mut workspace)?;
        }
        self.pruned_bytes = Some(self.buffer.stored_bytes());
        Ok(newer.message)
    }

    /// The current step and its message, if `reader` has not received it and it fits in `max_bytes`.
    pub fn feedback_for(&mut self, reader: NodeId, max_bytes: u64) -> Option<(u8, Bytes)> {
        let message = &self.feedback.as_ref()?.message;
        let is_due = (1..=max_bytes).contains(&(message.len() as u64));
        (is_due && self.informed.insert(reader)).then(|| (self.step, message.clone()))
    }

    /// Writes the tile's chunk of each output array, frees its blocks, and counts what they held.
    pub fn finish(
        &mut self,
        context: &OwnerContext,
        workspace: &mut Buffer,
        chunks: &mut [&mut [u8]],
    ) -> Result<TileCounts, ShardError> {
        let (work_bytes, feedback) = (workspace.leftover_bytes(), self.feedback.take());
        let mut expected = BlockSet::clone(&self.expected);
        expected.union_with(&self.missing.lock().cuts);
        let counts = self.buffer.open(context.exchange.codec(), workspace, |blocks| {
            let received = Received { blocks, feedback: feedback.as_ref(), work_bytes };
            context.exchange.receiver(&self.tile).finish(received, &expected, chunks)
        })?;
        self.buffer.clear();
        Ok(counts)
    }

    /// An assembler for finishing the tile as a stream. The attempt must stream its tiles.
    pub fn band_assembler(&self, context: &OwnerContext) -> Box<dyn BandAssembler> {
        context.bands().expect("tiles are streamed").assembler(&self.tile, self.expected.clone())
    }

    pub fn buffer(&self) -> &TileBuffer {
        &self.buffer
    }

    pub fn tile(&self) -> &Tile {
        &self.tile
    }
}
