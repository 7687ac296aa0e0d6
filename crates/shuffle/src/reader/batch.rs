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
use gridshift_timing::{Activity, during};

use super::{
    feedback::{FeedbackCache, Yield},
    inputs::BatchInputs,
    prefetch::FetchedRound,
};
use crate::{
    budget::{Buffer, Room},
    desk::Desk,
    frame::{BlockHeader, Frame},
    protocol::{Read, Routes},
    receipts::{Tally, stamp},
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
    /// A place among the tenures of the routes.
    tenure: usize,
    /// Places among the inputs that are read, ascending.
    pieces: Vec<u32>,
    fold: Option<PartialAggregate>,
    stamps: u64,
}

impl Batch {
    /// The inputs that `read` needs. This takes time only in a repair.
    pub fn inputs(desk: &Desk, read: &Read, routes: &Routes) -> BatchInputs {
        let mut inputs = BatchInputs {
            numbers: desk.batches.inputs(read.batch).to_vec(),
            wanted: desk.sub_shuffle().region(),
            is_repair: read.repair,
            inputs_a_round: desk.sizing().read_inputs as usize,
        };
        if read.repair {
            let (numbers, debts) = debts(desk, read, routes);
            inputs.numbers = numbers;
            inputs.wanted = hull(desk, &debts).unwrap_or(inputs.wanted);
        }
        inputs
    }

    /// A batch of which nothing is read yet. Its `inputs` must come from the same `routes`.
    pub fn new(
        desk: &Desk,
        read: &Read,
        routes: &Routes,
        inputs: Arc<BatchInputs>,
        mut room: Room,
    ) -> Self {
        let (sizing, recycler) = (desk.sizing(), &desk.site.budgets.recycler);
        let (_, debts) = debts(desk, read, routes);
        let rounds_read = if debts.is_empty() { inputs.rounds() } else { 0 };
        let block = recycler.carve(&mut room, if sizing.squeeze { sizing.frame_bytes } else { 0 });
        let cutoffs = recycler.carve(&mut room, sizing.cutoff_bytes);
        let buffer = Some(recycler.carve(&mut room, sizing.decoded_bytes()));
        let scratch = recycler.buffer(room, sizing.read_memory.scratch_bytes as usize);
        let contents = Contents { batch: read.batch, inputs: Vec::new(), buffer, scratch };
        Self { contents, block, cutoffs, inputs, rounds_read, debts, paid: 0 }
    }

    /// Reads the next round, which has been `fetched` if the source needs that, and folds it if the
    /// attempt does.
    pub fn read_round(
        &mut self,
        desk: &Desk,
        fetched: Option<FetchedRound>,
    ) -> gridshift_formats::Result<()> {
        if self.is_read() {
            return Ok(());
        }
        let first = self.rounds_read * self.inputs.inputs_a_round;
        self.contents.read(desk, &self.inputs, self.rounds_read, fetched)?;
        self.rounds_read += 1;
        if desk.sizing().fold {
            for debt in &mut self.debts {
                let chunks = self.contents.chunks(desk, debt, first);
                let tile = || desk.kernel.fold(&desk.sub_shuffle().tile(debt.tile));
                debt.fold.get_or_insert_with(tile).add(&chunks);
            }
            // The next fetch may need this one's memory.
            self.contents.buffer.take_if(|_| desk.sizing().decoded_bytes() == 0);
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
    pub fn reroute(&mut self, desk: &Desk, read: &Read, routes: &Routes) -> bool {
        let is_whole = !read.repair && !desk.sizing().fold && !self.debts.is_empty();
        if is_whole {
            (_, self.debts) = debts(desk, read, routes);
        }
        is_whole
    }

    /// The place in the routes of the tenure that is to be paid next, if any is.
    pub fn next_creditor(&self) -> Option<usize> {
        self.debts.get(self.paid).map(|debt| debt.tenure)
    }

    /// Fills `frame` with the next debts, as long as they belong to one tenure.
    pub fn pack(
        &mut self,
        desk: &Desk,
        sieves: Option<&FeedbackCache>,
        routes: &Routes,
        frame: &mut Frame,
    ) {
        let Self { contents, block, cutoffs, debts, paid, .. } = self;
        let (batch, owed_to) = (contents.batch, debts[*paid].tenure);
        let tenure = &routes.tenures[owed_to];
        // On one machine a reduction gains no time by it, and expands whole tiles into more memory.
        let squeezes = desk.sizing().squeeze
            && (desk.attempt.task.reduce.is_empty()
                || !tenure.owner.shares_host_with(&desk.site.me));
        let mut pack_values = |debt: &mut PendingBlock, out: &mut [u8]| {
            contents.pack(desk, sieves, debt, tenure.number, cutoffs, out)
        };
        while frame.block_bytes() < desk.sizing().frame_target_bytes
            && let Some(debt) = debts.get_mut(*paid).filter(|debt| debt.tenure == owed_to)
        {
            frame.push(|out| {
                let packed = if let Some(fold) = debt.fold.take() {
                    fold.pack(batch, out)
                } else if squeezes {
                    let packed = pack_values(debt, block);
                    WrittenBlock { len: squeeze(desk, &block[..packed.len], out), ..packed }
                } else {
                    pack_values(debt, out)
                };
                let (elements, valid) = (packed.elements, packed.valid);
                let (tile, len) = (debt.tile, packed.len as u64);
                let tally = Tally { elements, valid, stamps: debt.stamps };
                BlockHeader { tenure: tenure.number, tile, batch, len, tally }
            });
            *paid += 1;
        }
    }
}

impl Contents {
    /// Replaces the inputs in memory by those of `round`.
    fn read(
        &mut self,
        desk: &Desk,
        batch: &BatchInputs,
        round: usize,
        fetched: Option<FetchedRound>,
    ) -> gridshift_formats::Result<()> {
        let (sizing, numbers) = (desk.sizing(), batch.numbers_in(round));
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
        let inputs = batch.round(desk, round);
        // The source marks the parts of this in which it waits for a file.
        let versions = during(Activity::Decoding, || desk.source.read(&inputs, buffers))?;
        let elements: u64 = inputs.iter().map(|input| input.region.elements()).sum();
        let mut notes = desk.outbox.notes();
        notes.costs.input_chunks += inputs.len() as u64;
        notes.costs.bytes_read += elements * element_bytes(desk) as u64;
        drop(notes);

        let stamps = numbers.iter().zip(versions).map(|(&n, version)| stamp(n, version));
        self.inputs = inputs.into_iter().zip(stamps).collect();
        Ok(())
    }

    /// The chunks in memory that `debt` needs, of which the first has place `first` in the batch.
    /// They are added to the debt's stamps.
    fn chunks(&self, desk: &Desk, debt: &mut PendingBlock, first: usize) -> Vec<Chunk<'_>> {
        let present = debt.pieces.iter().filter_map(|&place| {
            let at = (place as usize).checked_sub(first)?;
            let (input, stamp) = self.inputs.get(at)?;
            debt.stamps = debt.stamps.wrapping_add(*stamp);
            let len = input.region.elements() as usize * element_bytes(desk);
            let buffer = self.buffer.as_ref().expect("the round is in memory");
            let bytes = &buffer[at * desk.sizing().stride_bytes as usize..][..len];
            Some(Chunk { region: &input.region, bytes })
        });
        present.collect()
    }

    /// Writes the values that `debt` stands for, sieved if `tenure` has sent cut-offs that pay.
    fn pack(
        &self,
        desk: &Desk,
        sieves: Option<&FeedbackCache>,
        debt: &mut PendingBlock,
        tenure: u64,
        cutoffs: &mut [u8],
        out: &mut [u8],
    ) -> WrittenBlock {
        let tile = desk.sub_shuffle().tile(debt.tile);
        let abridged = sieves.and_then(|sieves| sieves.of(debt.tile, tenure));
        let cutoffs = abridged.and_then(|it| desk.kernel.restore(&tile, &it, cutoffs));
        let chunks = self.chunks(desk, debt, 0);
        let packed = desk.kernel.pack(&tile, self.batch, &chunks, cutoffs, out);
        if let Some(sieves) = sieves.filter(|_| cutoffs.is_some()) {
            let (pieces, sent_bytes) = (chunks.len() as u64, packed.len as u64);
            let whole_bytes = packed.elements * element_bytes(desk) as u64;
            sieves.note(debt.tile, Yield { pieces, whole_bytes, sent_bytes });
        }
        packed
    }
}

/// The inputs to read, and the tiles that they serve. Each reader begins with another owner.
fn debts(desk: &Desk, read: &Read, routes: &Routes) -> (Vec<u32>, Vec<PendingBlock>) {
    let sub_shuffle = desk.sub_shuffle();
    let mut tenure_of = vec![None; sub_shuffle.shards() as usize];
    for (index, tenure) in routes.tenures.iter().enumerate() {
        let wanted = |shard| read.shards.as_ref().is_none_or(|s| s.contains(shard));
        for &shard in tenure.shards.iter().filter(|shard| wanted(shard)) {
            tenure_of[shard as usize] = Some(index);
        }
    }
    let tenure_of = |tile| tenure_of[sub_shuffle.shard_of(tile) as usize];
    let mut inputs = desk.batches.inputs(read.batch).to_vec();
    if read.repair {
        inputs.retain(|&input| sub_shuffle.tiles_of(input).any(|t| tenure_of(t).is_some()));
    }
    let mut pieces: BTreeMap<u32, Vec<u32>> = BTreeMap::new();
    for (place, &input) in inputs.iter().enumerate() {
        for tile in sub_shuffle.tiles_of(input) {
            pieces.entry(tile).or_default().push(place as u32);
        }
    }
    let owed = pieces.into_iter().filter_map(|(tile, pieces)| {
        let tenure = tenure_of(tile)?;
        Some(PendingBlock { tile, tenure, pieces, fold: None, stamps: 0 })
    });
    let mut debts: Vec<_> = owed.collect();
    debts.sort_by_key(|debt| (debt.tenure + read.batch as usize) % routes.tenures.len());
    (inputs, debts)
}

/// The smallest box around the tiles of `debts`. An owner's tiles are neighbours, so what is
/// lost with it is a band of rows.
fn hull(desk: &Desk, debts: &[PendingBlock]) -> Option<Region> {
    let regions = debts.iter().map(|debt| desk.sub_shuffle().tile(debt.tile).region);
    regions.reduce(|hull, region| hull.hull(&region))
}

/// Writes `block`, squeezed if that is worth it, and returns the length.
fn squeeze(desk: &Desk, block: &[u8], out: &mut [u8]) -> usize {
    desk.kernel.squeeze(block, out).unwrap_or_else(|| {
        out[..block.len()].copy_from_slice(block);
        block.len()
    })
}

fn element_bytes(desk: &Desk) -> usize {
    desk.attempt.task.encoding.dtype.bytes()
}
