//! One batch at a reader: its rounds go through a sender for each tile, and come out as blocks.
//!
//! ```text
//!   inputs ► read a round ► sender ─┬─► block ► compress ► frame
//!                 ▲           ▲     └─► partial result, kept for a later block
//!                 │        feedback                 │
//!                 └─────────────────────────────────┘
//! ```
//!
//! All of this runs on a compute thread, and none of it touches the network.

use std::{collections::BTreeSet, mem, sync::Arc};

use gridshift_reduce::{BlockInputs, BlockSender};
use gridshift_runtime::{Buffer, Reservation};
use gridshift_storage::MissingValues;

use super::{
    cached_fetch::FetchedRound,
    context::ReaderContext,
    feedback::FeedbackCache,
    inputs::BatchInputs,
    round::RoundBuffer,
    routes::Routes,
    tile_runs::{Destination, TileRun},
};
use crate::{
    appends::PartlyFilledHashes,
    config::{BlockLabel, Rounds, Sizing},
    receipts::ReadSummary,
    wire::{
        ReadRequest,
        frame::{BlockHeader, Frame},
    },
};

pub(super) struct Batch {
    inputs: Arc<BatchInputs>,
    /// The routing table that `runs` refer to.
    pub routes: Arc<Routes>,
    round: RoundBuffer,
    rounds_read: usize,
    /// The batch, the round at which this reading began, and whether it has been [cut](Self::cut).
    label: BlockLabel,
    /// See [`ReadRequest::cuts`].
    cuts: BTreeSet<u32>,
    /// The tiles that get blocks, in the order of sending, which keeps each owner's together.
    runs: Vec<RunSenders>,
    /// The first of `runs` that may still be due a block for the rounds read so far.
    next_run: usize,
    /// The position in that run of the first tile that has not had its block.
    next_tile: usize,
    /// Where a block is written before it is compressed. It is reused, so it stays in the cache.
    uncompressed: Buffer,
    sender_scratch: Buffer,
}

/// What a batch keeps for one run of tiles.
struct RunSenders {
    run: TileRun,
    /// One for each tile, in a long batch. A batch of one round keeps nothing between blocks, and has none.
    senders: Vec<TileSender>,
}

/// The state of one tile, from the first round that overlaps it until its last block.
#[derive(Default)]
struct TileSender {
    sender: Option<Box<dyn BlockSender>>,
    /// The sum of the version hashes of the inputs that the sender has been given.
    version_hashes: u64,
    /// The sum for those inputs, as far as no block has reported them.
    partly_filled: PartlyFilledHashes,
    /// Likewise for [`ReadSummary::missing`].
    missing: MissingValues,
}

impl Batch {
    /// A batch of which nothing is read yet. Its `inputs` must come from the same `routes`.
    pub fn new(
        context: &ReaderContext,
        read: &ReadRequest,
        routes: Arc<Routes>,
        inputs: Arc<BatchInputs>,
        mut reservation: Reservation,
    ) -> Self {
        let (sizing, buffer_pool) = (&context.sizing().reader, &context.budgets.buffer_pool);
        let runs = RunSenders::all(context, inputs.routes(context, read, &routes));
        Self {
            uncompressed: buffer_pool.carve(&mut reservation, sizing.uncompressed_bytes),
            sender_scratch: buffer_pool.carve(&mut reservation, sizing.sender_scratch_bytes),
            round: RoundBuffer::new(context, reservation),
            rounds_read: if runs.is_empty() && !inputs.is_trial { inputs.rounds.len() } else { 0 },
            label: BlockLabel {
                batch: read.batch,
                round: 0,
                first_round: read.first_round,
                is_cut: false,
            },
            cuts: read.cuts.clone(),
            next_run: runs.len(),
            next_tile: 0,
            runs,
            inputs,
            routes,
        }
    }

    /// Reads the next round, which has been `fetched` if the source needs that. Blocks that then
    /// are due must be written before another round is read.
    pub fn read_round(
        &mut self,
        context: &ReaderContext,
        fetched: Option<FetchedRound>,
    ) -> gridshift_formats::Result<()> {
        if self.is_read() {
            return Ok(());
        }
        self.round.read(context, &self.inputs, self.rounds_read, fetched)?;
        self.rounds_read += 1;
        if !sends_only_last(context) {
            (self.next_run, self.next_tile) = (0, 0);
            return Ok(());
        }
        for RunSenders { run, senders } in &mut self.runs {
            let present = self.round.present(&run.pieces);
            let (chunks, hashes) = self.round.chunks(context, present);
            let partly_filled = self.round.partly_filled(present);
            for (index, tile) in run.tiles.clone().zip(senders) {
                tile.partly_filled = tile.partly_filled + partly_filled;
                tile.missing = tile.missing + self.round.missing(present, index);
                tile.version_hashes = tile.version_hashes.wrapping_add(hashes);
                tile.sender(context, index).add(&chunks);
            }
        }
        self.round.release(context);
        if self.is_read() {
            (self.next_run, self.next_tile) = (0, 0);
        }
        Ok(())
    }

    /// The number of the round after the last one that has been read.
    fn next_round(&self) -> u32 {
        let last_read = self.rounds_read.checked_sub(1).map(|index| &self.inputs.rounds[index]);
        last_read.map_or(self.label.first_round, |round| round.number + 1)
    }

    /// Whether some tiles need a reading that begins here.
    pub fn is_cut_due(&self) -> bool {
        self.next_round() > self.label.first_round && self.cuts.contains(&self.next_round())
    }

    /// Ends the reading here. The partial results of the rounds read since it began are then due.
    pub fn cut(&mut self) {
        if self.next_round() > self.label.first_round {
            (self.label.is_cut, self.next_run, self.next_tile) = (true, 0, 0);
        }
    }

    /// Once the blocks of a cut are written, begins a new reading there, for the tiles that have more inputs.
    pub fn read_on(&mut self, context: &ReaderContext) {
        if self.label.is_cut {
            let runs = mem::take(&mut self.runs).into_iter().map(|senders| senders.run);
            self.runs = RunSenders::all(context, runs.filter(|run| self.is_cut_for(run)).collect());
            self.label = BlockLabel { first_round: self.next_round(), is_cut: false, ..self.label };
            self.next_run = self.runs.len();
        }
    }

    /// Whether the batch has been cut before the last input of `run`.
    fn is_cut_for(&self, run: &TileRun) -> bool {
        let is_unread =
            |&last: &u32| last as usize >= self.inputs.rounds[self.rounds_read].positions.start;
        self.label.is_cut && run.pieces.last().is_some_and(is_unread)
    }

    pub fn rounds_read(&self) -> usize {
        self.rounds_read
    }

    pub fn is_read(&self) -> bool {
        self.rounds_read == self.inputs.rounds.len()
    }

    /// The share of its rounds that have been read, from 0 to 1.
    pub fn share_read(&self) -> f64 {
        self.rounds_read as f64 / self.inputs.rounds.len().max(1) as f64
    }

    /// Sends to the owners in `routes` instead, if the whole batch is in memory. After an owner is
    /// lost, that saves the new owners of its shards a second read (journal 040).
    pub fn reroute(&mut self, context: &ReaderContext, read: &ReadRequest, routes: Arc<Routes>) {
        let is_whole =
            !read.repair && !context.sizing().batching.has_long_batches() && !self.runs.is_empty();
        if is_whole && !Arc::ptr_eq(&routes, &self.routes) {
            self.runs = RunSenders::all(context, self.inputs.routes(context, read, &routes));
            self.routes = routes;
        }
    }

    /// Whom the next block is for. `None` if no
    /// more blocks are due for the rounds read so far.
    pub fn next_destination(&mut self, context: &ReaderContext) -> Option<Destination> {
        while let Some(RunSenders { run, .. }) = self.runs.get(self.next_run) {
            if self.next_tile < run.tiles.len()
                && (sends_only_last(context)
                    || !self.round.present(&run.pieces).is_empty()
                    || self.is_cut_for(run))
            {
                return Some(run.destination);
            }
            (self.next_run, self.next_tile) = (self.next_run + 1, 0);
        }
        self.round.release(context);
        None
    }

    /// Writes the blocks that are due for `destination` into `frame`, until it is full. Returns whether
    /// any was written with feedback.
    pub fn write_blocks(
        &mut self,
        context: &ReaderContext,
        feedback: Option<&FeedbackCache>,
        destination: Destination,
        frame: &mut Frame,
    ) -> bool {
        let Sizing { frames, exchange, .. } = context.sizing();
        // Within one machine compression saves no time, and an owner that must load a whole tile
        // needs more memory to decompress it (journal 028).
        let compresses =
            frames.may_compress && (context.is_single_pass || !exchange.has_cheap_bytes);
        let mut is_filtered = false;
        while frame.block_bytes() < frames.target_bytes
            && self.next_destination(context) == Some(destination)
        {
            let tile = self.runs[self.next_run].run.tiles.start + self.next_tile as u32;
            let message = feedback.and_then(|cache| cache.get(tile, destination.ownership));
            let feedback = message.as_ref().map(|message| &message.bytes[..]);
            frame.push(|out| self.write_block(context, tile, feedback, compresses, out));
            is_filtered |= message.is_some();
            self.next_tile += 1;
        }
        is_filtered
    }

    /// Writes the block of the next tile, which has this `index`, to `out`, and returns its header.
    fn write_block(
        &mut self,
        context: &ReaderContext,
        index: u32,
        feedback: Option<&[u8]>,
        compresses: bool,
        out: &mut [u8],
    ) -> BlockHeader {
        let is_cut = self.is_cut_for(&self.runs[self.next_run].run);
        let round = self.inputs.rounds[self.rounds_read - 1].number + u32::from(is_cut);
        let label = BlockLabel { round, is_cut, ..self.label };
        let Self { runs, round, uncompressed, sender_scratch, .. } = self;
        let (RunSenders { run, senders }, mut unkept) =
            (&mut runs[self.next_run], TileSender::default());
        let tile = senders.get_mut(self.next_tile).unwrap_or(&mut unkept);
        let (present, ownership) = (round.present(&run.pieces), run.destination.ownership);
        let (chunks, hashes) = round.chunks(context, present);
        let partly_filled = mem::take(&mut tile.partly_filled) + round.partly_filled(present);
        let missing = mem::take(&mut tile.missing) + round.missing(present, index);
        let inputs = BlockInputs {
            number: context.batches.number_in_exchange(label),
            chunks: &chunks,
            feedback: feedback.filter(|_| !is_cut),
            is_last: present.is_empty() || present.last() == run.pieces.last(),
        };
        let to = if compresses { &mut uncompressed[..] } else { &mut *out };
        let written = tile.sender(context, index).write(&inputs, sender_scratch, to);
        tile.sender.take_if(|_| inputs.is_last);
        let len = if compresses {
            compress(context, &uncompressed[..written.len], out)
        } else {
            written.len
        };
        let version_hashes = block_version_hashes(
            context.sizing().batching.rounds,
            &mut tile.version_hashes,
            hashes,
            inputs.is_last,
        );
        let (elements, valid) = (written.elements, written.valid);
        let summary = ReadSummary { elements, valid, version_hashes, partly_filled, missing };
        let number = context.batches.number_in_header(label);
        BlockHeader { ownership, tile: index, number, len: len as u64, summary }
    }
}

impl RunSenders {
    fn all(context: &ReaderContext, runs: Vec<TileRun>) -> Vec<Self> {
        let is_long = context.sizing().batching.has_long_batches();
        let new = |run: TileRun| {
            let count = if is_long { run.tiles.len() } else { 0 };
            Self { run, senders: (0..count).map(|_| TileSender::default()).collect() }
        };
        runs.into_iter().map(new).collect()
    }
}

impl TileSender {
    /// The exchange's sender for the tile, which has this `index`.
    fn sender(&mut self, context: &ReaderContext, index: u32) -> &mut dyn BlockSender {
        let new = || context.exchange.clone().sender(&context.sub_shuffle().tile(index));
        &mut **self.sender.get_or_insert_with(new)
    }
}

/// What a block reports of its inputs' versions. `own` is the sum of the hashes of its own chunks,
/// and is added to the `total` of the batch's chunks for its tile.
///
/// If every round sends a block, the owner may keep blocks from different readings of a batch, while
/// the partial result in the last block comes from one. So each block counts its own chunks twice,
/// and the last takes away all that went into the partial result. The blocks then add up to the
/// planned sum only if both they and the partial result saw the planned versions.
fn block_version_hashes(rounds: Rounds, total: &mut u64, own: u64, is_last: bool) -> u64 {
    *total = total.wrapping_add(own);
    match rounds {
        Rounds::One | Rounds::SendLast { .. } => *total,
        Rounds::SendEach { .. } if is_last => own.wrapping_mul(2).wrapping_sub(*total),
        Rounds::SendEach { .. } => own.wrapping_mul(2),
    }
}

/// Whether a batch sends nothing but partial results, after its last round.
fn sends_only_last(context: &ReaderContext) -> bool {
    matches!(context.sizing().batching.rounds, Rounds::SendLast { .. })
}

/// Writes `block` to `out`, compressed if that pays, and returns its length there.
fn compress(context: &ReaderContext, block: &[u8], out: &mut [u8]) -> usize {
    context.exchange.codec().compress(block, out).unwrap_or_else(|| {
        out[..block.len()].copy_from_slice(block);
        block.len()
    })
}

#[cfg(test)]
mod tests {
    use gridshift_storage::Version;

    use super::*;
    use crate::version_hash::version_hash;

    /// What the two blocks of a batch report, if its first input is in this `version`.
    fn reading(version: u64) -> [u64; 2] {
        let (rounds, mut total) = (Rounds::SendEach { min_inputs: 1, max_inputs: 1 }, 0);
        [(0, version), (1, 1)].map(|(input, version)| {
            block_version_hashes(
                rounds,
                &mut total,
                version_hash(input, Version(version)),
                input == 1,
            )
        })
    }

    #[test]
    fn a_changed_input_is_found_in_whichever_reading_a_block_or_the_partial_result_came_from() {
        let planned = version_hash(0, Version(1)).wrapping_add(version_hash(1, Version(1)));
        for (first, last) in [(1, 1), (1, 2), (2, 1), (2, 2)] {
            let sum = reading(first)[0].wrapping_add(reading(last)[1]);
            assert_eq!(sum == planned, (first, last) == (1, 1), "versions {first} and {last}");
        }
    }
}
