//! An exchange whose arrays go through tile operations before some of them are written.

use std::{ops::Range, sync::Arc};

use gridshift_grid::Tile;

use super::{Program, TileArray, local::zeroed, ops::Operation};
use crate::{
    BlockCodec, BlockReceiver, BlockSender, BlockSet, Error, Exchange, Feedback, Received,
    TileCosts, TileCounts,
};

#[derive(Debug)]
pub(super) struct WithTileOps {
    inner: Arc<dyn Exchange>,
    /// Each operation, and the numbers of the arrays that it makes.
    operations: Vec<(Box<dyn Operation>, Range<usize>)>,
    /// The arrays of `inner`, and then those of the operations.
    arrays: Vec<TileArray>,
    outputs: Vec<usize>,
}

impl WithTileOps {
    /// Runs the operations of `program` after `inner`, which writes the first `arrays`.
    pub fn new(inner: Arc<dyn Exchange>, mut arrays: Vec<TileArray>, program: &Program) -> Self {
        let mut operations = Vec::new();
        for op in &program.tile_ops {
            let (operation, first) = (op.bind(&arrays), arrays.len());
            arrays.extend(operation.arrays());
            operations.push((operation, first..arrays.len()));
        }
        Self { inner, operations, arrays, outputs: program.outputs.clone() }
    }

    fn chunk_bytes(&self, tile: &Tile) -> impl Iterator<Item = u64> {
        self.arrays.iter().enumerate().map(move |(number, (array, grouping))| {
            // Only the gathered elements, which are the first array, include a halo.
            let has_halo = number == 0 && tile.core.is_some();
            array.chunk_bytes(if has_halo { tile } else { tile.grouping(*grouping) })
        })
    }
}

impl Exchange for WithTileOps {
    fn name(&self) -> String {
        self.inner.name()
    }

    fn costs(&self, tile: &Tile) -> TileCosts {
        let (costs, held_bytes) = (self.inner.costs(tile), self.chunk_bytes(tile).sum::<u64>());
        let with_operations = |inner: &Range<u64>| {
            let each = self.operations.iter().map(|(operation, _)| operation.work_bytes(tile));
            let work = each.fold(inner.clone(), |a, b| a.start.max(b.start)..a.end.max(b.end));
            held_bytes + work.start..held_bytes + work.end
        };
        TileCosts {
            resident_work_bytes: with_operations(&costs.resident_work_bytes),
            streamed_work_bytes: with_operations(&costs.streamed_work_bytes),
            ..costs
        }
    }

    fn feedback_schedule(&self, tile: &Tile, draws: u64) -> Vec<f64> {
        self.inner.feedback_schedule(tile, draws)
    }

    fn codec(&self) -> &dyn BlockCodec {
        self.inner.codec()
    }

    fn sender(self: Arc<Self>, tile: &Tile) -> Box<dyn BlockSender> {
        self.inner.clone().sender(tile)
    }

    fn receiver(&self, tile: &Tile) -> Box<dyn BlockReceiver + '_> {
        Box::new(Receiver { exchange: self, inner: self.inner.receiver(tile), tile: tile.clone() })
    }
}

struct Receiver<'a> {
    exchange: &'a WithTileOps,
    inner: Box<dyn BlockReceiver + 'a>,
    tile: Tile,
}

impl BlockReceiver for Receiver<'_> {
    fn compact(
        &self,
        blocks: &[&[u8]],
        feedback: Option<&Feedback>,
        work_bytes: u64,
        out: &mut [u8],
    ) -> Result<usize, Error> {
        self.inner.compact(blocks, feedback, work_bytes, out)
    }

    fn feedback(
        &self,
        sample: Received,
        draws: u64,
        out: &mut [u8],
    ) -> Result<(Feedback, Option<usize>), Error> {
        self.inner.feedback(sample, draws, out)
    }

    fn inherit(&self, feedback: &mut Feedback, message: &[u8]) -> Result<(), Error> {
        self.inner.inherit(feedback, message)
    }

    fn finish(
        &self,
        received: Received,
        expected: &BlockSet,
        out: &mut [&mut [u8]],
    ) -> Result<TileCounts, Error> {
        let Self { exchange, inner, tile } = self;
        // An array that is an output is made in its place. An array may be several outputs.
        let first_output = |array| exchange.outputs.iter().position(|&output| output == array);
        let own_bytes = |(array, bytes)| if first_output(array).is_some() { 0 } else { bytes };
        let mut held: Vec<_> =
            exchange.chunk_bytes(tile).enumerate().map(own_bytes).map(zeroed).collect();
        let mut chunks: Vec<_> = held.iter_mut().map(Vec::as_mut_slice).collect();
        let mut repeats = Vec::new();
        for (index, (out, &array)) in out.iter_mut().zip(&exchange.outputs).enumerate() {
            if first_output(array) == Some(index) {
                chunks[array] = out;
            } else {
                repeats.push((out, array));
            }
        }
        let work_bytes = received.work_bytes.saturating_sub(exchange.chunk_bytes(tile).sum());
        let exchanged = exchange.operations.first().map_or(chunks.len(), |(_, made)| made.start);
        let received = Received { work_bytes, ..received };
        let counts = inner.finish(received, expected, &mut chunks[..exchanged])?;
        for (operation, made) in &exchange.operations {
            let (earlier, own) = chunks[..made.end].split_at_mut(made.start);
            let earlier: Vec<_> = earlier.iter().map(|chunk| &**chunk).collect();
            operation.run(tile, &earlier, work_bytes, own)?;
        }
        for (out, array) in repeats {
            out.copy_from_slice(chunks[array]);
        }
        Ok(counts)
    }
}
