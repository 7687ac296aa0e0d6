//! One sub-shuffle as tasks of a work-stealing pool.
//!
//! Batches wait in the pool's shared queue, in order. A complete tile goes to the queue of the thread
//! that completed it. Threads empty those queues first, so blocks are freed as early as they can be.

use std::{collections::BTreeMap, mem, ops::Range, sync::Arc};

use gridshift_formats::{Source, Wanted};
use gridshift_plan::{Stage, SubShuffle};
use gridshift_reduce::{
    BlockInputs, BlockSender, BlockSet, Blocks, Chunk, Exchange, Received, TileCounts,
};
use gridshift_runtime::Buffer;
use gridshift_shuffle::Task;
use gridshift_storage::Version;
use parking_lot::Mutex;
use rayon::Scope;

use crate::{
    Declined,
    context::Context,
    function,
    sizing::{Batching, stride_bytes, work_bytes},
};

/// What is kept of a sub-shuffle until the question is answered.
pub(crate) struct Record {
    pub index: u64,
    /// The number of each input, and the version in which it was read.
    pub versions: Mutex<Vec<(u32, Version)>>,
    pub valid_by_period: Mutex<Vec<u64>>,
}

/// Queues all batches of `sub_shuffle`. `None` if the question has failed.
pub(crate) fn start<'a>(
    context: &'a Context,
    scope: &Scope<'a>,
    sub_shuffle: SubShuffle,
    batching: Batching,
) -> Option<Arc<Record>> {
    let (index, inputs, tiles) = (sub_shuffle.index, sub_shuffle.inputs(), sub_shuffle.tiles());
    let (task, source) = context.run(|| context.open(sub_shuffle))?;
    let (versions, valid_by_period) = Default::default();
    let record = Arc::new(Record { index, versions, valid_by_period });
    let running = Arc::new(Running {
        exchange: task.pipeline.exchange(batching.options),
        tiles: PendingTile::all(
            context.plan.physical.stage_of(&task.sub_shuffle),
            &task.sub_shuffle,
        ),
        record: record.clone(),
        context,
        task,
        source,
        batching,
    });
    // A tile whose periods hold no times gets no block.
    for tile in (0..tiles).filter(|&tile| running.task.sub_shuffle.pieces_of(tile) == 0) {
        running.spawn(scope, move |running, _| running.finish(tile));
    }
    let len = inputs.div_ceil(inputs.div_ceil(batching.batch_inputs).max(1)).max(1);
    for (number, first) in (0..).zip((0..inputs).step_by(len as usize)) {
        let batch = first..inputs.min(first + len);
        running.spawn(scope, move |running, scope| running.read(scope, number, batch));
    }
    Some(record)
}

/// A sub-shuffle that has tasks left.
struct Running<'a> {
    context: &'a Context,
    task: Task,
    source: Arc<dyn Source>,
    exchange: Arc<dyn Exchange>,
    batching: Batching,
    tiles: Vec<Mutex<PendingTile>>,
    record: Arc<Record>,
}

#[derive(Default)]
struct PendingTile {
    /// The tile's index along each axis, among all tiles of its stage.
    place: Vec<u64>,
    /// How many of the inputs that overlap the tile are in no block yet.
    missing_pieces: u64,
    /// Each block's buffer and length.
    blocks: Vec<(Buffer, usize)>,
    numbers: BlockSet,
    /// What the senders have counted.
    elements: u64,
    valid: u64,
}

impl PendingTile {
    fn all(stage: &Stage, sub_shuffle: &SubShuffle) -> Vec<Mutex<Self>> {
        let tiles: Vec<Mutex<Self>> = (0..sub_shuffle.tiles()).map(|_| Mutex::default()).collect();
        let per_shard = stage.tiles_per_shard();
        for shard in (0..sub_shuffle.shards()).map(|shard| sub_shuffle.shard(shard)) {
            for (index, in_shard) in shard.tiles {
                let axes = shard.index.iter().zip(&per_shard).zip(in_shard);
                let mut tile = tiles[index as usize].lock();
                tile.place = axes.map(|((shard, len), at)| shard * len + at).collect();
                tile.missing_pieces = sub_shuffle.pieces_of(index);
            }
        }
        tiles
    }
}

impl<'a> Running<'a> {
    fn spawn(
        self: &Arc<Self>,
        scope: &Scope<'a>,
        work: impl FnOnce(&Arc<Self>, &Scope<'a>) -> Result<(), Declined> + Send + 'a,
    ) {
        let running = self.clone();
        scope.spawn(move |scope| _ = running.context.run(|| work(&running, scope)));
    }

    /// Counts so many inputs as `read`, and so many inputs' worth of tiles as `finished`.
    fn add_progress(&self, read: f64, finished: f64) {
        *self.context.inputs_done.lock() += self.task.pipeline.program.share_done(read, finished);
    }

    /// Reads the inputs of one `batch`, and gives each tile that they overlap a block with this `number`.
    fn read(
        self: &Arc<Self>,
        scope: &Scope<'a>,
        number: u32,
        batch: Range<u32>,
    ) -> Result<(), Declined> {
        let Self { context, task, source, batching, .. } = &**self;
        let (sub_shuffle, stride) = (&task.sub_shuffle, stride_bytes(task) as usize);
        let (wanted, element_bytes) =
            (Wanted::from(&sub_shuffle.region()), task.pipeline.element_bytes());
        let mut elements =
            context.buffers.take(u64::from(batching.round_inputs) * stride as u64)?;
        let mut work = context.spare_work.lock().pop().unwrap_or_default();
        let mut partial_results = BTreeMap::new();
        for first in batch.clone().step_by(batching.round_inputs as usize) {
            if context.failed.is_cancelled() {
                return Ok(());
            }
            let round = first..batch.end.min(first + batching.round_inputs);
            let inputs: Vec<_> = round.clone().map(|input| sub_shuffle.input(input)).collect();
            let into = &mut elements[..inputs.len() * stride];
            let limits = context.fetch_limits.clone();
            let versions =
                source.fetch_and_read(&inputs, Some(&wanted), (into, stride), &mut work, limits)?;
            self.record.versions.lock().extend(round.clone().zip(versions));

            let mut by_tile = BTreeMap::<_, Vec<_>>::new();
            for ((input, read), bytes) in round.zip(&inputs).zip(into.chunks(stride)) {
                let bytes = &bytes[..(read.region.elements() * element_bytes) as usize];
                for tile in sub_shuffle.tiles_of(input) {
                    by_tile.entry(tile).or_default().push(Chunk { region: &read.region, bytes });
                }
            }
            for (tile, chunks) in by_tile {
                let sender = || self.exchange.clone().sender(&sub_shuffle.tile(tile));
                if batching.options.aggregates_at_readers {
                    let (sender, pieces) =
                        partial_results.entry(tile).or_insert_with(|| (sender(), 0));
                    sender.add(&chunks);
                    *pieces += chunks.len();
                } else {
                    let inputs = BlockInputs::whole_batch(number, &chunks);
                    self.deliver(scope, tile, (sender(), chunks.len()), &inputs)?;
                }
            }
            self.add_progress(inputs.len() as f64, 0.0);
        }
        context.spare_work.lock().push(work);
        drop(elements);
        for (tile, sender) in partial_results {
            self.deliver(scope, tile, sender, &BlockInputs::whole_batch(number, &[]))?;
        }
        Ok(())
    }

    /// Gives the tile with this `index` the block of a `sender`, which stands for so many `pieces`.
    fn deliver(
        self: &Arc<Self>,
        scope: &Scope<'a>,
        index: u32,
        (mut sender, pieces): (Box<dyn BlockSender>, usize),
        inputs: &BlockInputs,
    ) -> Result<(), Declined> {
        let tile = self.task.sub_shuffle.tile(index);
        let costs = self.exchange.costs(&tile);
        let overlaps = inputs.chunks.iter().filter_map(|own| tile.region.intersect(own.region));
        let elements = overlaps.map(|overlap| overlap.elements()).sum();
        let max_bytes = costs.values.map_or(0, |values| values.bytes(elements, pieces as u64))
            + costs.partial.map_or(0, |partial| partial.block_bytes);
        let mut block = self.context.buffers.take(max_bytes)?;
        let written = sender.write(inputs, &mut [], &mut block);
        // A partial aggregate is mostly far shorter than it may be.
        if written.len < block.len() / 2 {
            let longer = mem::replace(&mut block, self.context.buffers.take(written.len as u64)?);
            block.copy_from_slice(&longer[..written.len]);
        }
        let mut pending = self.tiles[index as usize].lock();
        pending.blocks.push((block, written.len));
        pending.numbers.insert(inputs.number);
        pending.elements += written.elements;
        pending.valid += written.valid;
        pending.missing_pieces -= pieces as u64;
        if pending.missing_pieces == 0 {
            self.spawn(scope, move |running, _| running.finish(index));
        }
        Ok(())
    }

    /// Makes the chunks of the tile with this `index`, which has all its blocks.
    fn finish(&self, index: u32) -> Result<(), Declined> {
        let Task { sub_shuffle, pipeline, .. } = &self.task;
        let PendingTile { place, blocks, numbers, elements, valid, .. } =
            mem::take(&mut *self.tiles[index as usize].lock());
        let tile = sub_shuffle.tile(index);
        let mut chunks: Vec<_> = (pipeline.outputs().into_iter())
            .map(|(array, grouping)| {
                self.context.buffers.take(array.chunk_bytes(tile.grouping(grouping)))
            })
            .collect::<Result<_, _>>()?;
        let mut out: Vec<_> = chunks.iter_mut().map(|chunk| &mut chunk[..]).collect();
        let receive = |out: &mut [&mut [u8]]| {
            let blocks: Vec<_> = blocks.iter().map(|(block, len)| &block[..*len]).collect();
            let work_bytes = work_bytes(&self.exchange.costs(&tile));
            let received =
                Received { blocks: Blocks::Resident(&blocks), feedback: None, work_bytes };
            Ok(self.exchange.receiver(&tile).finish(received, &numbers, out)?)
        };
        let counts = match &pipeline.program.function {
            Some(called) => function::finish(
                self.context,
                (&self.task, called),
                tile.clone(),
                receive,
                &mut out,
            )?,
            None => receive(&mut out)?,
        };
        if counts != (TileCounts { elements, valid }) || elements != tile.region.elements() {
            return Err(Declined::Internal(format!("tile {index} has counted {counts:?}")));
        }

        for (output, chunk) in self.context.outputs[sub_shuffle.stage].iter().zip(chunks) {
            output.insert(&place, chunk);
        }
        self.add_progress(0.0, f64::from(sub_shuffle.inputs()) / f64::from(sub_shuffle.tiles()));
        let (period, mut by_period) =
            (sub_shuffle.period_of(index), self.record.valid_by_period.lock());
        let periods = by_period.len().max(period + 1);
        by_period.resize(periods, 0);
        by_period[period] += valid;
        Ok(())
    }
}
