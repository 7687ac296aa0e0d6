//! One batch in a reader's memory, and what it owes each tile.
//!
//! ```text
//!   inputs ► read ─┬─ values, sieved if the tile has cut-offs ► squeezed ─┬► a block for each debt
//!             ▲    └─ fold ─┬─ accumulators ──────────────────────────────┘
//!             └─────────────┘
//! ```
//!
//! All of this blocks, and none of it knows of the network.

use std::{collections::BTreeMap, sync::Arc};

use gridshift_formats::ReadBuffers;
use gridshift_grid::{Input, Region};
use gridshift_reduce::{Chunk, PartialAggregate, WrittenBlock};
use gridshift_runtime::{Buffer, Reservation};
use gridshift_timing::{Activity, during};

use super::{
    feedback::{FeedbackCache, Yield},
    inputs::BatchInputs,
    prefetch::FetchedRound,
};
use crate::{
    receipts::{ReadSummary, version_hash},
    wire::{
        ReadRequest, RoutingTable,
        frame::{BlockHeader, Frame},
    },
    worker::AttemptContext,
};

pub(super) struct Batch {
    contents: Contents,
    /// Where each block is packed before it is squeezed. Empty if none is.
    /// It is used again and again, like the next, and so stays in the cache.
    block: Buffer,
    /// Where the cut-offs of each block's tile are restored.
    cutoffs: Buffer,
    inputs: Arc<BatchInputs>,
    rounds_read: usize,
    /// In the order of sending, which keeps each owner's blocks together.
    debts: Vec<PendingBlock>,
    paid: usize,
}

/// The inputs now in memory: all of the batch's, unless it is being folded.
struct Contents {
    batch: u32,
    /// Each comes with its stamp.
    inputs: Vec<(Input, u64)>,
    /// Their elements. `None` while a batch that is fetched straight to its place has no round.
    buffer: Option<Buffer>,
    /// The source's working space.
    scratch: Buffer,
}

/// What a batch owes one tile.
struct PendingBlock {
    tile: u32,
    /// A place among the ownerships of the routes.
    ownership: usize,
    /// Places among the inputs that are read, ascending.
    pieces: Vec<u32>,
    fold: Option<PartialAggregate>,
    version_hashes: u64,
}

impl Batch {
    /// The inputs that `read` needs. This takes time only in a repair.
    pub fn inputs(
        context: &AttemptContext,
        read: &ReadRequest,
        routes: &RoutingTable,
    ) -> BatchInputs {
        let mut inputs = BatchInputs {
            numbers: context.batches.inputs(read.batch).to_vec(),
            wanted: context.sub_shuffle().region(),
            is_repair: read.repair,
            inputs_a_round: context.sizing().read_inputs as usize,
        };
        if read.repair {
            let (numbers, debts) = debts(context, read, routes);
            inputs.numbers = numbers;
            inputs.wanted = hull(context, &debts).unwrap_or(inputs.wanted);
        }
        inputs
    }

    /// A batch of which nothing is read yet. Its `inputs` must come from the same `routes`.
    pub fn new(
        context: &AttemptContext,
        read: &ReadRequest,
        routes: &RoutingTable,
        inputs: Arc<BatchInputs>,
        mut reservation: Reservation,
    ) -> Self {
        let (sizing, buffer_pool) = (context.sizing(), &context.budgets.buffer_pool);
        let (_, debts) = debts(context, read, routes);
        let rounds_read = if debts.is_empty() { inputs.rounds() } else { 0 };
        let block = buffer_pool
            .carve(&mut reservation, if sizing.squeeze { sizing.frame_bytes } else { 0 });
        let cutoffs = buffer_pool.carve(&mut reservation, sizing.cutoff_bytes);
        let buffer = Some(buffer_pool.carve(&mut reservation, sizing.decoded_bytes()));
        let scratch = buffer_pool.buffer(reservation, sizing.read_memory.scratch_bytes as usize);
        let contents = Contents { batch: read.batch, inputs: Vec::new(), buffer, scratch };
        Self { contents, block, cutoffs, inputs, rounds_read, debts, paid: 0 }
    }

    /// Reads the next round, which has been `fetched` if the source needs that, and folds it if the
    /// attempt does.
    pub fn read_round(
        &mut self,
        context: &AttemptContext,
        fetched: Option<FetchedRound>,
    ) -> gridshift_formats::Result<()> {
        if self.is_read() {
            return Ok(());
        }
        let first = self.rounds_read * self.inputs.inputs_a_round;
        self.contents.read(context, &self.inputs, self.rounds_read, fetched)?;
        self.rounds_read += 1;
        if context.sizing().fold {
            for debt in &mut self.debts {
                let chunks = self.contents.chunks(context, debt, first);
                let tile = || context.kernel.fold(&context.sub_shuffle().tile(debt.tile));
                debt.fold.get_or_insert_with(tile).add(&chunks);
            }
            // The next fetch may need this one's memory.
            self.contents.buffer.take_if(|_| context.sizing().decoded_bytes() == 0);
        }
        Ok(())
    }

    pub fn rounds_read(&self) -> usize {
        self.rounds_read
    }

    pub fn is_read(&self) -> bool {
        self.rounds_read == self.inputs.rounds()
    }

    /// From 0 to 1.
    pub fn share_read(&self) -> f64 {
        self.rounds_read as f64 / self.inputs.rounds().max(1) as f64
    }

    /// Works out its debts anew, if all its inputs are in memory and whole. Says whether it has.
    pub fn reroute(
        &mut self,
        context: &AttemptContext,
        read: &ReadRequest,
        routes: &RoutingTable,
    ) -> bool {
        let is_whole = !read.repair && !context.sizing().fold && !self.debts.is_empty();
        if is_whole {
            (_, self.debts) = debts(context, read, routes);
        }
        is_whole
    }

    /// The place in the routes of the ownership that is to be paid next, if any is.
    pub fn next_creditor(&self) -> Option<usize> {
        self.debts.get(self.paid).map(|debt| debt.ownership)
    }

    /// Fills `frame` with the next debts, as long as they belong to one ownership.
    pub fn pack(
        &mut self,
        context: &AttemptContext,
        sieves: Option<&FeedbackCache>,
        routes: &RoutingTable,
        frame: &mut Frame,
    ) {
        let Self { contents, block, cutoffs, debts, paid, .. } = self;
        let (batch, owed_to) = (contents.batch, debts[*paid].ownership);
        let ownership = &routes.ownerships[owed_to];
        // On one machine a reduction gains no time by it, and expands whole tiles into more memory.
        let squeezes = context.sizing().squeeze
            && (context.attempt.task.reduce.is_empty()
                || !ownership.owner.shares_host_with(&context.worker.me));
        let mut pack_values = |debt: &mut PendingBlock, out: &mut [u8]| {
            contents.pack(context, sieves, debt, ownership.number, cutoffs, out)
        };
        while frame.block_bytes() < context.sizing().frame_target_bytes
            && let Some(debt) = debts.get_mut(*paid).filter(|debt| debt.ownership == owed_to)
        {
            frame.push(|out| {
                let packed = if let Some(fold) = debt.fold.take() {
                    fold.pack(batch, out)
                } else if squeezes {
                    let packed = pack_values(debt, block);
                    WrittenBlock { len: squeeze(context, &block[..packed.len], out), ..packed }
                } else {
                    pack_values(debt, out)
                };
                let (elements, valid) = (packed.elements, packed.valid);
                let (tile, len) = (debt.tile, packed.len as u64);
                let summary = ReadSummary { elements, valid, version_hashes: debt.version_hashes };
                BlockHeader { ownership: ownership.number, tile, batch, len, summary }
            });
            *paid += 1;
        }
    }
}

impl Contents {
    /// Replaces the inputs in memory by those of `round`.
    fn read(
        &mut self,
        context: &AttemptContext,
        batch: &BatchInputs,
        round: usize,
        fetched: Option<FetchedRound>,
    ) -> gridshift_formats::Result<()> {
        let (sizing, numbers) = (context.sizing(), batch.numbers_in(round));
        let (mut stored, fetched) = fetched.map(|it| (it.buffer, it.chunks)).unzip();
        if sizing.decoded_bytes() == 0 {
            self.buffer = stored.take();
        }
        let stored_stride = sizing.read_memory.fetch.and_then(|fetch| fetch.stored_stride_bytes);
        let buffers = ReadBuffers {
            into: self.buffer.as_deref_mut().unwrap_or_default(),
            stride: sizing.stride_bytes as usize,
            wanted: Some(&batch.wanted),
            fetched: fetched.as_deref().unwrap_or_default(),
            stored: stored.as_deref_mut().unwrap_or_default(),
            stored_stride: stored_stride.unwrap_or(0) as usize,
            scratch: &mut self.scratch,
        };
        let inputs = batch.round(context, round);
        // The source marks the parts of this in which it waits for a file.
        let versions = during(Activity::Decoding, || context.source.read(&inputs, buffers))?;
        let elements: u64 = inputs.iter().map(|input| input.region.elements()).sum();
        let mut pending = context.report_state.pending();
        pending.costs.input_chunks += inputs.len() as u64;
        pending.costs.bytes_read += elements * element_bytes(context) as u64;
        drop(pending);

        let version_hashes =
            numbers.iter().zip(versions).map(|(&n, version)| version_hash(n, version));
        self.inputs = inputs.into_iter().zip(version_hashes).collect();
        Ok(())
    }

    /// The chunks in memory that `debt` needs, of which the first has place `first` in the batch.
    /// They are added to the debt's stamps.
    fn chunks(
        &self,
        context: &AttemptContext,
        debt: &mut PendingBlock,
        first: usize,
    ) -> Vec<Chunk<'_>> {
        let present = debt.pieces.iter().filter_map(|&place| {
            let at = (place as usize).checked_sub(first)?;
            let (input, version_hash) = self.inputs.get(at)?;
            debt.version_hashes = debt.version_hashes.wrapping_add(*version_hash);
            let len = input.region.elements() as usize * element_bytes(context);
            let buffer = self.buffer.as_ref().expect("the round is in memory");
            let bytes = &buffer[at * context.sizing().stride_bytes as usize..][..len];
            Some(Chunk { region: &input.region, bytes })
        });
        present.collect()
    }

    /// Writes the values that `debt` stands for, sieved if `ownership` has sent cut-offs that pay.
    fn pack(
        &self,
        context: &AttemptContext,
        sieves: Option<&FeedbackCache>,
        debt: &mut PendingBlock,
        ownership: u64,
        cutoffs: &mut [u8],
        out: &mut [u8],
    ) -> WrittenBlock {
        let tile = context.sub_shuffle().tile(debt.tile);
        let abridged = sieves.and_then(|sieves| sieves.of(debt.tile, ownership));
        let cutoffs = abridged.and_then(|it| context.kernel.restore(&tile, &it, cutoffs));
        let chunks = self.chunks(context, debt, 0);
        let packed = context.kernel.pack(&tile, self.batch, &chunks, cutoffs, out);
        if let Some(sieves) = sieves.filter(|_| cutoffs.is_some()) {
            let (pieces, sent_bytes) = (chunks.len() as u64, packed.len as u64);
            let whole_bytes = packed.elements * element_bytes(context) as u64;
            sieves.note(debt.tile, Yield { pieces, whole_bytes, sent_bytes });
        }
        packed
    }
}

/// The inputs to read, and the tiles that they serve. Each reader begins with another owner.
fn debts(
    context: &AttemptContext,
    read: &ReadRequest,
    routes: &RoutingTable,
) -> (Vec<u32>, Vec<PendingBlock>) {
    let sub_shuffle = context.sub_shuffle();
    let mut ownership_of = vec![None; sub_shuffle.shards() as usize];
    for (index, ownership) in routes.ownerships.iter().enumerate() {
        let wanted = |shard| read.shards.as_ref().is_none_or(|s| s.contains(shard));
        for &shard in ownership.shards.iter().filter(|shard| wanted(shard)) {
            ownership_of[shard as usize] = Some(index);
        }
    }
    let ownership_of = |tile| ownership_of[sub_shuffle.shard_of(tile) as usize];
    let mut inputs = context.batches.inputs(read.batch).to_vec();
    if read.repair {
        inputs.retain(|&input| sub_shuffle.tiles_of(input).any(|t| ownership_of(t).is_some()));
    }
    let mut pieces: BTreeMap<u32, Vec<u32>> = BTreeMap::new();
    for (place, &input) in inputs.iter().enumerate() {
        for tile in sub_shuffle.tiles_of(input) {
            pieces.entry(tile).or_default().push(place as u32);
        }
    }
    let owed = pieces.into_iter().filter_map(|(tile, pieces)| {
        let ownership = ownership_of(tile)?;
        Some(PendingBlock { tile, ownership, pieces, fold: None, version_hashes: 0 })
    });
    let mut debts: Vec<_> = owed.collect();
    debts.sort_by_key(|debt| (debt.ownership + read.batch as usize) % routes.ownerships.len());
    (inputs, debts)
}

/// The smallest box around the tiles of `debts`. An owner's tiles are neighbours, so what is
/// lost with it is a band of rows.
fn hull(context: &AttemptContext, debts: &[PendingBlock]) -> Option<Region> {
    let regions = debts.iter().map(|debt| context.sub_shuffle().tile(debt.tile).region);
    regions.reduce(|hull, region| hull.hull(&region))
}

/// Writes `block`, squeezed if that is worth it, and returns the length.
fn squeeze(context: &AttemptContext, block: &[u8], out: &mut [u8]) -> usize {
    context.kernel.squeeze(block, out).unwrap_or_else(|| {
        out[..block.len()].copy_from_slice(block);
        block.len()
    })
}

fn element_bytes(context: &AttemptContext) -> usize {
    context.attempt.task.encoding.dtype.bytes()
}
