//! The exchange of reductions that have accumulators.

use std::sync::Arc;

use gridshift_grid::Tile;

use super::{Aggregates, PartialAggregate};
use crate::{
    BlockCodec, BlockInputs, BlockReceiver, BlockSender, BlockSet, Blocks, Error, Exchange,
    Feedback, LinearBytes, PartialCosts, Received, TileCosts, TileCounts, WrittenBlock,
    block::{
        BlockBuilder, BlockKind, NUMBER_WORD_BYTES, PREAMBLE_BYTES,
        bitpack::BitPacking,
        check::{CheckedBlocks, beside_check, with_check},
        max_compacted_bytes, max_partial_bytes,
        writer::{max_values_bytes, write_pairs, write_plain},
    },
    exchange::{ForTile, outputs::Outputs},
    layout::{cells::Cells, inputs::TileInputs},
    output::ResultWriter,
    values::decode::ValueDecoder,
};

/// The least memory that an owner works on a tile in, unless the tile needs less. With less it
/// would take a pass over the blocks for every few cells.
const MIN_WORK_BYTES: usize = 2 << 20;

/// Readers send partial aggregates, or else values that the owners aggregate.
#[derive(Debug)]
pub(crate) struct PartialAggregation {
    aggregates: Arc<Aggregates>,
    decoder: ValueDecoder,
    codec: BitPacking,
    outputs: Outputs,
    /// Whether readers aggregate. Owners take blocks of either kind.
    pub at_readers: bool,
    /// [`ExchangeOptions::partial_memory_ppm`](crate::ExchangeOptions::partial_memory_ppm).
    memory_ppm: Option<u32>,
}

impl PartialAggregation {
    pub fn new(
        aggregates: Aggregates,
        decoder: ValueDecoder,
        outputs: Outputs,
        at_readers: bool,
        memory_ppm: Option<u32>,
    ) -> Self {
        let codec = BitPacking(decoder.clone());
        Self { aggregates: aggregates.into(), decoder, codec, outputs, at_readers, memory_ppm }
    }

    /// The costs for a tile, if the [`BlockSet`] in a reader's partial aggregate has `number_words`
    /// 64-bit words.
    pub fn costs_of(&self, cells: &Cells, number_words: u64) -> TileCosts {
        let Self { aggregates, decoder, .. } = self;
        let cell_bytes = aggregates.cell_bytes(decoder).encoded;
        let memory_bytes = aggregates.memory_bytes(decoder, cells.count);
        let work_bytes = with_check(memory_bytes.min(MIN_WORK_BYTES)..memory_bytes);
        let (pages_bytes, packed_bytes) = (cells.count * cell_bytes, self.max_packed_bytes(cells));
        let (kept_bytes, round_bytes) = match packed_bytes {
            Some(packed) => (packed, memory_bytes + pages_bytes + packed),
            None => (memory_bytes, 0),
        };
        let partial = || PartialCosts {
            memory_bytes: (PartialAggregate::overhead_bytes(cells) + kept_bytes) as u64,
            work_bytes: round_bytes as u64,
            block_bytes: max_partial_bytes(cells, cell_bytes, number_words),
            expected_block_bytes: self.expected_block_bytes(cells) as u64,
            may_flush: packed_bytes.is_some_and(|packed| packed < pages_bytes),
        };
        TileCosts {
            values: (!self.at_readers).then(|| LinearBytes {
                per_64_elements_bytes: 64 * self.element_bytes() as u64,
                ..max_values_bytes(decoder, 0)
            }),
            partial: self.at_readers.then(partial),
            compacted_bytes: Some(max_compacted_bytes(cells, cell_bytes)),
            resident_work_bytes: work_bytes.clone(),
            streamed_work_bytes: work_bytes,
            ..TileCosts::default()
        }
    }

    fn expected_block_bytes(&self, cells: &Cells) -> usize {
        let cell_bytes = self.aggregates.cell_bytes(&self.decoder).usual_encoded;
        PREAMBLE_BYTES + NUMBER_WORD_BYTES + cells.count * cell_bytes
    }

    /// The most that a reader keeps of a tile's pages, if it keeps its accumulators packed.
    fn max_packed_bytes(&self, cells: &Cells) -> Option<usize> {
        let share = f64::from(self.memory_ppm?) / 1e6;
        let pages_bytes = cells.count * self.aggregates.cell_bytes(&self.decoder).encoded;
        Some(pages_bytes.min((share * self.expected_block_bytes(cells) as f64) as usize))
    }

    /// The size of one element of all the reductions' arguments together.
    fn element_bytes(&self) -> usize {
        self.aggregates.inputs() * self.decoder.element_bytes()
    }

    /// Writes a block of all of the round's values, for the owner to aggregate.
    pub fn write_plain(&self, cells: &Cells, round: &BlockInputs, out: &mut [u8]) -> WrittenBlock {
        if self.aggregates.inputs() > 1 {
            return write_pairs(&self.decoder, cells, round, out);
        }
        // Pieces that are stacked share one entry, and so lose their positions.
        let inputs =
            if self.aggregates.use_positions() { TileInputs::unstacked } else { TileInputs::new };
        write_plain(&self.decoder, &inputs(cells, round.chunks), round.number, out)
    }

    /// Empty accumulators for a reader.
    pub fn partial(&self, cells: Cells) -> PartialAggregate {
        let packed_bytes = self.max_packed_bytes(&cells);
        PartialAggregate::new(self.aggregates.clone(), self.decoder.clone(), cells, packed_bytes)
    }

    /// Merges `blocks` into one partial aggregate, and returns its length.
    pub fn compact(
        &self,
        cells: &Cells,
        blocks: &[&[u8]],
        work_bytes: u64,
        out: &mut [u8],
    ) -> Result<usize, Error> {
        let Self { aggregates, decoder, .. } = self;
        let mut checked =
            CheckedBlocks::new(Blocks::Resident(blocks), cells, self.element_bytes(), None);
        let (numbers, coverage) = checked.totals()?;
        let mut builder = BlockBuilder::new(out, numbers.words()).ok_or(Error::CannotCompact)?;
        // The two sections of top-k keys stay empty.
        builder.skip_sections(2);
        let mut len = 0;
        aggregates.for_each_slab(
            decoder,
            cells,
            &mut checked,
            beside_check(work_bytes),
            |slab| {
                len += slab.encode(&mut builder.rest()[len..]).ok_or(Error::CannotCompact)?;
                Ok(())
            },
        )?;
        builder.close_section(len).ok_or(Error::CannotCompact)?;
        Ok(builder.seal(BlockKind::Partial, coverage))
    }

    /// Writes the results and the counts, and returns the number of elements behind them.
    pub fn finish(
        &self,
        cells: &Cells,
        blocks: Blocks,
        expected: &BlockSet,
        work_bytes: u64,
        writer: &mut ResultWriter,
    ) -> Result<u64, Error> {
        let Self { aggregates, decoder, .. } = self;
        let expected = Some(expected);
        let mut checked = CheckedBlocks::new(blocks, cells, self.element_bytes(), expected);
        aggregates.for_each_slab(
            decoder,
            cells,
            &mut checked,
            beside_check(work_bytes),
            |slab| slab.finish(aggregates, cells, writer),
        )?;
        Ok(checked.totals()?.1.elements)
    }
}

impl Exchange for PartialAggregation {
    fn name(&self) -> String {
        "partial aggregation".into()
    }

    fn costs(&self, tile: &Tile) -> TileCosts {
        self.costs_of(&self.aggregates.cells(tile), 1)
    }

    fn codec(&self) -> &dyn BlockCodec {
        &self.codec
    }

    fn sender(self: Arc<Self>, tile: &Tile) -> Box<dyn BlockSender> {
        if self.at_readers {
            Box::new(self.partial(self.aggregates.cells(tile)))
        } else {
            ForTile::boxed(self, tile)
        }
    }

    fn receiver(&self, tile: &Tile) -> Box<dyn BlockReceiver + '_> {
        Box::new(ForTile { exchange: self, cells: self.aggregates.cells(tile) })
    }
}

impl BlockSender for ForTile<Arc<PartialAggregation>> {
    fn write(&mut self, round: &BlockInputs, _: &mut [u8], out: &mut [u8]) -> WrittenBlock {
        self.exchange.write_plain(&self.cells, round, out)
    }
}

impl BlockReceiver for ForTile<&PartialAggregation> {
    fn compact(
        &self,
        blocks: &[&[u8]],
        _: Option<&Feedback>,
        work_bytes: u64,
        out: &mut [u8],
    ) -> Result<usize, Error> {
        self.exchange.compact(&self.cells, blocks, work_bytes, out)
    }

    fn finish(
        &self,
        tile: Received,
        expected: &BlockSet,
        out: &mut [&mut [u8]],
    ) -> Result<TileCounts, Error> {
        let Self { exchange, cells } = self;
        exchange.outputs.write(cells, out, |writer| {
            exchange.finish(cells, tile.blocks, expected, tile.work_bytes, writer)
        })
    }
}
