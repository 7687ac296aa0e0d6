//! The join at the owners, for inputs that are chunked too differently for a reader to hold the same
//! box of each, such as maps beside time series (journal 098).
//!
//! ```text
//!   chunks of u ═══ gather ═══► tile of u ─┐
//!   chunks of v ═══ gather ═══► tile of v ─┴─► map ─► the program, within the owner
//! ```
//!
//! Every input is read once, and all its stored bits are sent. The region of an input chunk has one
//! more axis than the tile, whose start says which input it is of. The counts are the first input's.

use std::sync::Arc;

use gridshift_grid::{Encoding, InvalidRequest, Tile};

use super::{
    Program,
    local::{self, unreduced},
};
use crate::{
    BlockCodec, BlockInputs, BlockReceiver, BlockSender, BlockSet, Chunk, Computation, Error,
    Evaluator, Exchange, ExchangeOptions, Expr, Received, Store, TileCosts, TileCounts,
    WrittenBlock,
    block::{bitpack::BitPacking, check::CHECK_BYTES},
    exchange::container::ContainerFormat,
    values::decode::ValueDecoder,
};

#[derive(Debug)]
struct Join {
    /// The gather of each input, and the size of its elements.
    gathers: Vec<(Arc<dyn Exchange>, u64)>,
    format: ContainerFormat,
    evaluator: Evaluator,
    /// The number of the map's expressions.
    arguments: usize,
    program: Arc<dyn Exchange>,
}

impl Program {
    /// An exchange that gathers `inputs` at a tile's owner, and runs this program on their `map` there.
    pub fn joining(
        &self,
        inputs: &[Encoding],
        map: &[Expr],
    ) -> Result<Arc<dyn Exchange>, InvalidRequest> {
        let (evaluator, options) = (Evaluator::new(map, inputs)?, ExchangeOptions::default());
        let gather =
            |input| (Computation::new(input, &[]).exchange(options), input.dtype.bytes() as u64);
        // Bit-packing is lossless whatever type it takes the elements for.
        let codec = BitPacking(ValueDecoder::new(&inputs[0], false));
        Ok(Arc::new(Join {
            gathers: inputs.iter().map(gather).collect(),
            format: ContainerFormat { parts: inputs.len(), codec },
            program: self.exchange(evaluator.result(), options),
            arguments: map.len(),
            evaluator,
        }))
    }
}

impl Join {
    fn mapped_bytes(&self, tile: &Tile) -> u64 {
        tile.region.elements() * (self.arguments * self.evaluator.result().dtype.bytes()) as u64
    }
}

impl Exchange for Join {
    fn name(&self) -> String {
        format!("join, then {} at the owners", self.program.name())
    }

    fn costs(&self, tile: &Tile) -> TileCosts {
        let blocks = self.gathers.iter().filter_map(|(gather, _)| gather.costs(tile).values);
        let gathered_bytes =
            tile.region.elements() * self.gathers.iter().map(|(_, width)| width).sum::<u64>();
        let mapping_bytes = gathered_bytes + CHECK_BYTES + self.evaluator.register_bytes();
        let (held_bytes, program) =
            (self.mapped_bytes(tile), local::work_bytes(&*self.program, tile));
        let work_bytes = held_bytes + program.start.max(mapping_bytes)
            ..held_bytes + program.end.max(mapping_bytes);
        TileCosts {
            values: blocks
                .reduce(|a, b| a + b)
                .map(|sum| sum.plus(self.format.table_bytes() as u64)),
            resident_work_bytes: work_bytes.clone(),
            streamed_work_bytes: work_bytes,
            ..TileCosts::default()
        }
    }

    fn codec(&self) -> &dyn BlockCodec {
        &self.format
    }

    fn sender(self: Arc<Self>, tile: &Tile) -> Box<dyn BlockSender> {
        Box::new(JoinTile { join: self, tile: unreduced(tile) })
    }

    fn receiver(&self, tile: &Tile) -> Box<dyn BlockReceiver + '_> {
        Box::new(JoinTile { join: self, tile: tile.clone() })
    }
}

struct JoinTile<J> {
    join: J,
    tile: Tile,
}

impl BlockSender for JoinTile<Arc<Join>> {
    fn write(&mut self, round: &BlockInputs, scratch: &mut [u8], out: &mut [u8]) -> WrittenBlock {
        self.join.format.write_each(out, |input, out| {
            let is_own =
                |chunk: &&Chunk| chunk.region.0[self.tile.groups.len()].start == input as u64;
            let chunks: &Vec<_> = &round.chunks.iter().filter(is_own).copied().collect();
            let own = BlockInputs { chunks, ..*round };
            self.join.gathers[input].0.clone().sender(&self.tile).write(&own, scratch, out)
        })
    }
}

impl BlockReceiver for JoinTile<&Join> {
    fn finish(
        &self,
        Received { mut blocks, work_bytes, .. }: Received,
        expected: &BlockSet,
        out: &mut [&mut [u8]],
    ) -> Result<TileCounts, Error> {
        let (Self { join, tile }, len) = (self, self.tile.region.elements() as usize);
        let (mut gathered, mut counts) = (Vec::new(), Vec::new());
        for (input, (gather, width)) in join.gathers.iter().enumerate() {
            let (receiver, mut elements) =
                (gather.receiver(&unreduced(tile)), local::zeroed(len as u64 * width));
            counts.push(blocks.with_parts(
                |block| Ok(Some(join.format.parse(block)?[input])),
                |blocks| {
                    receiver.finish(
                        Received { blocks, feedback: None, work_bytes: CHECK_BYTES },
                        expected,
                        &mut [&mut elements],
                    )
                },
            )?);
            gathered.push(elements);
        }
        let mut mapped = local::zeroed(join.mapped_bytes(tile));
        let inputs: Vec<_> = gathered.iter().map(Vec::as_slice).collect();
        let argument_bytes = (mapped.len() / join.arguments).max(1);
        let mut arguments: Vec<_> = mapped.chunks_mut(argument_bytes).collect();
        join.evaluator.run(
            &mut join.evaluator.registers(),
            len,
            &inputs,
            &mut arguments,
            Store::Replace,
        )?;
        drop(gathered);
        let chunk = Chunk { region: &tile.region, bytes: &mapped };
        local::run(
            &join.program,
            tile,
            chunk,
            work_bytes.saturating_sub(mapped.len() as u64),
            out,
        )?;
        Ok(counts[0])
    }
}
