//! A further aggregate: an ordinary exchange within the owner, whose only chunk is the input.

use std::{ops::Range, sync::Arc};

use gridshift_grid::{Region, Tile};

use super::{Aggregation, Operation, TileArray};
use crate::{Chunk, Error, Evaluator, Exchange, ExchangeOptions, Expr, Store, program::local};

#[derive(Debug)]
pub(super) struct Aggregate {
    inputs: Vec<usize>,
    input_grouping: usize,
    /// With several inputs, copies them into one chunk of one type.
    joiner: Option<Evaluator>,
    exchange: Arc<dyn Exchange>,
    arrays: Vec<TileArray>,
    grouping: usize,
}

impl Aggregate {
    pub fn new(inputs: &[usize], aggregation: &Aggregation, earlier: &[TileArray]) -> Self {
        let encodings: Vec<_> = inputs.iter().map(|&input| earlier[input].0.encoding()).collect();
        let copies: Vec<_> = (0..inputs.len()).map(Expr::input).collect();
        let joiner = Evaluator::new(&copies, &encodings).ok().filter(|_| inputs.len() > 1);
        let encoding = joiner.as_ref().map_or(&encodings[0], Evaluator::result);
        Self {
            inputs: inputs.to_vec(),
            input_grouping: earlier[inputs[0]].1,
            exchange: aggregation.exchange(encoding, ExchangeOptions::default()),
            arrays: aggregation.arrays(encoding),
            grouping: aggregation.grouping,
            joiner,
        }
    }

    /// The input's chunk, with its padding, in the indices of the aggregate's grouping.
    fn input_region(&self, tile: &Tile) -> Region {
        let shape = &tile.grouping(self.input_grouping).chunk_shape;
        let cells = tile.grouping(self.grouping).region.0.iter();
        Region(cells.zip(shape).map(|(cells, len)| cells.start..cells.start + len).collect())
    }

    /// The size of the chunk that several inputs are copied into.
    fn joined_bytes(&self, tile: &Tile) -> u64 {
        self.joiner.as_ref().map_or(0, |joiner| {
            let cell_bytes = self.inputs.len() * joiner.result().dtype.bytes();
            self.input_region(tile).elements() * cell_bytes as u64
        })
    }
}

impl Operation for Aggregate {
    fn arrays(&self) -> Vec<TileArray> {
        self.arrays.clone()
    }

    fn work_bytes(&self, tile: &Tile) -> Range<u64> {
        let work = local::work_bytes(&*self.exchange, tile.grouping(self.grouping));
        self.joined_bytes(tile) + work.start..self.joined_bytes(tile) + work.end
    }

    fn run(
        &self,
        tile: &Tile,
        earlier: &[&[u8]],
        work_bytes: u64,
        out: &mut [&mut [u8]],
    ) -> Result<(), Error> {
        let (own, region) = (tile.grouping(self.grouping), &self.input_region(tile));
        let joined_bytes = self.joined_bytes(tile);
        let inputs: Vec<_> = self.inputs.iter().map(|&input| earlier[input]).collect();
        let mut joined = vec![0; joined_bytes as usize];
        if let Some(joiner) = &self.joiner {
            let mut parts: Vec<_> =
                joined.chunks_mut(joined_bytes as usize / inputs.len()).collect();
            let len = region.elements() as usize;
            joiner.run(&mut joiner.registers(), len, &inputs, &mut parts, Store::Replace)?;
        }
        let chunk = Chunk { region, bytes: if joined.is_empty() { inputs[0] } else { &joined } };
        local::run(&self.exchange, own, chunk, work_bytes.saturating_sub(joined_bytes), out)
    }
}
