//! Aggregation without a shuffle, for a reader that has all the elements of some cells.

use std::slice;

use gridshift_grid::{Encoding, Tile};

use super::{Accumulators, Aggregates, add::add_chunks};
use crate::{
    Chunk, Error, MinCount, OutputArray, Reduction, ResultType,
    exchange::outputs::Outputs,
    layout::{cells::Cells, inputs::TileInputs},
    output_arrays,
    values::decode::ValueDecoder,
};

/// An upper bound on the geometry of a tile and of one chunk.
const GEOMETRY_BYTES: usize = 64 << 10;

/// One reduction that has an accumulator, or the count.
#[derive(Debug)]
pub(crate) struct DirectAggregation {
    aggregates: Aggregates,
    decoder: ValueDecoder,
    outputs: Outputs,
}

/// The state of a [`DirectAggregation`] in one tile.
pub(crate) struct Accumulating<'a> {
    aggregation: &'a DirectAggregation,
    cells: Cells,
    accumulators: Accumulators,
}

impl DirectAggregation {
    pub fn new(reduction: &Reduction, min_count: MinCount, encoding: &Encoding) -> Self {
        let has_accumulator = reduction.spec().result != ResultType::ValidCount;
        let arrays = output_arrays(slice::from_ref(reduction), encoding);
        Self {
            aggregates: Aggregates {
                each: Vec::from_iter(has_accumulator.then(|| (0, reduction.clone()))),
                groups: None,
            },
            decoder: ValueDecoder::new(encoding, false),
            outputs: Outputs { arrays, min_count, date_ranges: Vec::new() },
        }
    }

    /// The most that a tile of so many `cells` allocates.
    pub fn heap_bytes(&self, cells: usize) -> u64 {
        let counts = OutputArray::COUNT.dtype.bytes() * cells;
        (self.aggregates.memory_bytes(&self.decoder, cells) + counts + GEOMETRY_BYTES) as u64
    }

    /// Empty accumulators for `tile`, which has no padding.
    pub fn begin(&self, tile: &Tile) -> Accumulating<'_> {
        let cells = Cells::new(tile);
        let accumulators =
            Accumulators::new(&self.aggregates, &self.decoder, &cells, 0..cells.count);
        Accumulating { aggregation: self, cells, accumulators }
    }
}

impl Accumulating<'_> {
    /// Adds the elements of `chunk`.
    pub fn add(&mut self, chunk: Chunk) {
        let (DirectAggregation { aggregates, decoder, .. }, chunks) = (self.aggregation, [chunk]);
        let inputs = TileInputs::new(&self.cells, &chunks);
        add_chunks(aggregates, decoder, (&self.cells, &chunks, &inputs), &mut self.accumulators);
    }

    /// Writes the results at the start of `into`, and returns their size.
    pub fn finish(self, into: &mut [u8]) -> Result<usize, Error> {
        let Self {
            aggregation: DirectAggregation { aggregates, outputs, .. },
            cells,
            accumulators,
        } = self;
        let bytes = cells.count * outputs.arrays[0].dtype.bytes();
        let mut counts = vec![0; cells.count * OutputArray::COUNT.dtype.bytes()];
        // The count is the last array, and may be the only one.
        let out = &mut [&mut into[..bytes], &mut counts][..outputs.arrays.len()];
        outputs.write(&cells, out, |writer| {
            accumulators.finish(aggregates, &cells, writer).map(|()| 0)
        })?;
        Ok(bytes)
    }
}
