//! One tile at its owner: which batches it has, and what it does with the next block.

use std::{collections::BTreeSet, ops::Range, sync::Arc};

use bytes::Bytes;
use gridshift_events::Event;
use gridshift_grid::Tile;
use gridshift_reduce::{BandAssembler, BatchSet, TileCounts};
use gridshift_runtime::{Buffer, NodeId, Reservation, size_class};
use parking_lot::Mutex;

use super::{error::ShardError, spill::SpillError, tile_buffer::TileBuffer};
use crate::{receipts::ReadSummary, worker::AttemptContext};

/// What became of a block.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum InsertOutcome {
    /// The tile has this batch already, or is not owed it.
    Dropped,
    /// The tile must be merged first. Nothing has changed.
    NeedsCompaction,
    Kept,
    /// The tile now has enough of a sample for new cut-offs.
    Sampled,
    /// That was the last one.
    Complete,
}

/// The batches that a tile lacks. It has a lock of its own, since nobody reads during an inventory, and
/// the tile's may be held for a sample or a spill.
pub(super) type Lacking = Arc<Mutex<BatchSet>>;

pub(super) struct OwnedTile {
    index: u32,
    tile: Tile,
    owed: Arc<BatchSet>,
    /// Those that are not in `tile_buffer`. The two, and `summary`, change together or not at all.
    lacking: Lacking,
    tile_buffer: TileBuffer,
    pub summary: ReadSummary,
    /// The numbers of elements at which cut-offs are due, last first.
    stages: Vec<u64>,
    cutoffs: Option<Vec<u8>>,
    /// What readers are sent of them.
    abridged: Option<Bytes>,
    /// The readers that have been.
    told: BTreeSet<NodeId>,
}

impl OwnedTile {
    pub fn new(
        context: &AttemptContext,
        index: u32,
        owed: Arc<BatchSet>,
        tile_buffer: TileBuffer,
        sieve: bool,
    ) -> Self {
        let tile = context.sub_shuffle().tile(index);
        let mut stages = Vec::new();
        if sieve && context.sizing().sieve {
            let shares =
                context.kernel.cutoff_stages(&tile, context.attempt.task.draws(&tile, index));
            let elements = tile.region.elements() as f64;
            stages.extend(shares.iter().rev().map(|share| (share * elements) as u64));
        }
        Self {
            index,
            tile,
            lacking: Arc::new(Mutex::new(BatchSet::clone(&owed))),
            owed,
            tile_buffer,
            summary: ReadSummary::default(),
            stages,
            cutoffs: None,
            abridged: None,
            told: BTreeSet::new(),
        }
    }

    pub fn is_complete(&self) -> bool {
        self.lacking.lock().is_empty()
    }

    pub fn lacking(&self) -> Lacking {
        self.lacking.clone()
    }

    /// Takes a block in. A merge that is due first uses up `merge_reservation`, if there is some.
    pub fn take(
        &mut self,
        context: &AttemptContext,
        batch: u32,
        summary: ReadSummary,
        block: &[u8],
        merge_reservation: &mut Option<Reservation>,
    ) -> Result<InsertOutcome, ShardError> {
        match self.take_unless_crowded(context, batch, summary, block)? {
            InsertOutcome::NeedsCompaction if let Some(reservation) = merge_reservation.take() => {
                self.merge(context, reservation)?;
                Ok(self.take_unless_crowded(context, batch, summary, block)?)
            }
            intake => Ok(intake),
        }
    }

    fn take_unless_crowded(
        &mut self,
        context: &AttemptContext,
        batch: u32,
        summary: ReadSummary,
        block: &[u8],
    ) -> Result<InsertOutcome, SpillError> {
        if !self.lacking.lock().contains(batch) {
            return Ok(InsertOutcome::Dropped);
        }
        if context.sizing().merge && self.should_merge_before(context, block) {
            return Ok(InsertOutcome::NeedsCompaction);
        }
        self.tile_buffer.push(context, block)?;
        self.lacking.lock().remove(batch);
        self.summary += summary;

        let stages = self.stages.len();
        self.stages.retain(|&due| due > self.summary.elements);
        Ok(if self.is_complete() {
            InsertOutcome::Complete
        } else if self.stages.len() < stages {
            InsertOutcome::Sampled
        } else {
            InsertOutcome::Kept
        })
    }

    /// A merge is due when the reservation is used up, or when it saves a trip to the disk.
    fn should_merge_before(&mut self, context: &AttemptContext, block: &[u8]) -> bool {
        !self.tile_buffer.has_room_for(block)
            || !self.tile_buffer.make_room_in_memory(context, block)
                && self.tile_buffer.resident_bytes() > 2 * self.merged_bytes(context) + 64
    }

    fn merged_bytes(&self, context: &AttemptContext) -> u64 {
        context.kernel.merged_bound(&self.tile).unwrap_or(0)
    }

    /// Replaces all blocks by one, in `reservation`, which is the attempt's finishing minimum reservation.
    fn merge(
        &mut self,
        context: &AttemptContext,
        mut reservation: Reservation,
    ) -> Result<(), ShardError> {
        let buffer_pool = &context.budgets.buffer_pool;
        let mut merged = buffer_pool.carve(&mut reservation, self.merged_bytes(context));
        let mut loaded = buffer_pool.buffer(reservation, self.tile_buffer.loading_bytes() as usize);
        let work_bytes = loaded.leftover_bytes();
        let merge =
            |blocks: &[&[u8]]| context.kernel.merge(&self.tile, blocks, work_bytes, &mut merged);
        let len = self.tile_buffer.load(&context.kernel, &mut loaded, merge)?;
        Event::TileCompacted { tile: self.index.into(), bytes: len }.emit();
        let was_squeezed = self.tile_buffer.is_squeezed();
        self.tile_buffer.clear();
        let merged = &merged[..len];
        // A tail is squeezed if its parts were, in the memory that they have left.
        let squeezed = was_squeezed.then(|| context.kernel.squeeze(merged, &mut loaded)).flatten();
        Ok(self.tile_buffer.push(context, squeezed.map_or(merged, |len| &loaded[..len]))?)
    }

    pub fn evict(&mut self, context: &AttemptContext) -> Result<(), SpillError> {
        self.tile_buffer.evict(context)
    }

    /// The room in which this tile is worked on at full speed.
    pub fn workspace_bytes(&self, context: &AttemptContext) -> u64 {
        size_class(self.ample_bytes(context)) + self.work_bytes(context).end
    }

    /// A buffer for its blocks that is long enough, and as long as other tiles', so that one serves all.
    fn ample_bytes(&self, context: &AttemptContext) -> u64 {
        let streaming_bytes = self.tile_buffer.streaming_bytes();
        // Assembling a chunk looks at each block once, so it gains nothing by loading all.
        let is_rechunk = context.attempt.task.reduce.is_empty();
        let len = if is_rechunk { streaming_bytes } else { self.tile_buffer.loading_bytes() };
        if len == 0 {
            0
        } else {
            len.next_power_of_two().min(self.tile_buffer.limit_bytes()).max(len)
        }
    }

    /// The least and the most that the kernel can use, however it is given the blocks.
    fn work_bytes(&self, context: &AttemptContext) -> Range<u64> {
        let [at_once, in_slabs] = [false, true].map(|s| context.kernel.work_bytes(&self.tile, s));
        let least = at_once.start.max(in_slabs.start);
        least..at_once.end.max(least)
    }

    /// Makes a buffer in `reservation` for blocks that must be read back or expanded: for all if they fit.
    pub fn workspace(&self, context: &AttemptContext, reservation: Reservation) -> Buffer {
        let (work, tile_buffer) = (self.work_bytes(context), &self.tile_buffer);
        let choices =
            [(self.ample_bytes(context), work.end), (tile_buffer.loading_bytes(), work.start)];
        let fitting =
            choices.into_iter().find(|&(len, work)| size_class(len) + work <= reservation.bytes());
        // It is reduced in slabs, then, and each of them takes a sweep over all its blocks.
        if fitting.is_none() && !context.attempt.task.reduce.is_empty() {
            tile_buffer.spill().expect_rereads();
        }
        let len = fitting.map_or(tile_buffer.streaming_bytes(), |(len, _)| len);
        context.budgets.buffer_pool.buffer(reservation, len as usize)
    }

    /// Tightens the cut-offs, from all that the tile has so far.
    pub fn make_cutoffs(
        &mut self,
        context: &AttemptContext,
        reservation: Reservation,
    ) -> Result<(), ShardError> {
        // An owner that is so late would take nearly as long as to finish, and save little.
        let is_too_late =
            self.cutoffs.is_some() && 2 * self.summary.elements > self.tile.region.elements();
        if self.is_complete() || is_too_late {
            return Ok(());
        }
        let mut workspace = self.workspace(context, reservation);
        let (work_bytes, previous) = (workspace.leftover_bytes(), self.cutoffs.as_deref());
        let draws = context.attempt.task.draws(&self.tile, self.index);
        let cutoffs = self.tile_buffer.open(&context.kernel, &mut workspace, |blocks| {
            context.kernel.cutoffs(&self.tile, draws, blocks, previous, work_bytes)
        })?;
        self.abridged = Some(context.kernel.abridge(&self.tile, &cutoffs)?.into());
        self.cutoffs = Some(cutoffs);
        self.told.clear();
        Ok(())
    }

    /// The cut-offs, if `reader` has not been sent them and they are at most `most_bytes` long.
    pub fn cutoffs_for(&mut self, reader: NodeId, most_bytes: u64) -> Option<Bytes> {
        let cutoffs =
            self.abridged.as_ref().filter(|cutoffs| cutoffs.len() as u64 <= most_bytes)?;
        self.told.insert(reader).then(|| cutoffs.clone())
    }

    /// Writes the tile's chunk of each field, lets go of its blocks, and counts what they held.
    pub fn finish(
        &mut self,
        context: &AttemptContext,
        workspace: &mut Buffer,
        chunks: &mut [&mut [u8]],
    ) -> Result<TileCounts, ShardError> {
        let (work_bytes, cutoffs) = (workspace.leftover_bytes(), self.cutoffs.take());
        self.abridged = None;
        let finished = self.tile_buffer.open(&context.kernel, workspace, |blocks| {
            let cutoffs = cutoffs.as_deref();
            context.kernel.finish(&self.tile, &self.owed, blocks, cutoffs, work_bytes, chunks)
        })?;
        self.tile_buffer.clear();
        Ok(finished)
    }

    /// An assembler for streaming the tile of a rechunk.
    pub fn band_assembler(&self, context: &AttemptContext) -> BandAssembler {
        let (encoding, fill_bits) = (&context.attempt.task.encoding, context.fields[0].fill);
        BandAssembler::new(encoding, fill_bits, &self.tile, self.owed.clone())
    }

    pub fn buffer(&self) -> &TileBuffer {
        &self.tile_buffer
    }

    pub fn tile(&self) -> &Tile {
        &self.tile
    }
}
