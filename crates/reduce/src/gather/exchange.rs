//! The exchange of a plain rechunk: readers send every element, and owners copy each to its place.

use std::{ops::Range, sync::Arc};

use gridshift_grid::Tile;

use super::{
    assemble,
    bands::{GatherBands, element_range},
};
use crate::{
    BandAssembler, BandedFinish, BlockCodec, BlockInputs, BlockReceiver, BlockSender, BlockSet,
    Error, Exchange, Received, TileCosts, TileCounts, WrittenBlock,
    block::{
        bitpack::BitPacking,
        check::{CheckedBlocks, with_check},
        writer::{max_values_bytes, write_plain},
    },
    exchange::{ForTile, outputs::Outputs},
    layout::inputs::TileInputs,
    values::decode::ValueDecoder,
};

#[derive(Debug)]
pub(crate) struct Gather {
    decoder: ValueDecoder,
    codec: BitPacking,
    outputs: Outputs,
}

impl Gather {
    pub fn new(decoder: ValueDecoder, outputs: Outputs) -> Self {
        Self { codec: BitPacking(decoder.clone()), decoder, outputs }
    }
}

impl Exchange for Gather {
    fn name(&self) -> String {
        "gather".into()
    }

    fn costs(&self, _: &Tile) -> TileCosts {
        TileCosts {
            values: Some(max_values_bytes(&self.decoder, 0)),
            resident_work_bytes: with_check(0..0),
            streamed_work_bytes: with_check(0..0),
            is_single_pass: true,
            ..TileCosts::default()
        }
    }

    fn codec(&self) -> &dyn BlockCodec {
        &self.codec
    }

    fn bands(&self) -> Option<&dyn BandedFinish> {
        Some(self)
    }

    fn sender(self: Arc<Self>, tile: &Tile) -> Box<dyn BlockSender> {
        ForTile::boxed(self, tile)
    }

    fn receiver(&self, tile: &Tile) -> Box<dyn BlockReceiver + '_> {
        ForTile::boxed(self, tile)
    }
}

impl BandedFinish for Gather {
    fn element_range(&self, block: &[u8]) -> Result<Range<u64>, Error> {
        element_range(block)
    }

    fn assembler(&self, tile: &Tile, expected: Arc<BlockSet>) -> Box<dyn BandAssembler> {
        Box::new(GatherBands::new(
            self.decoder.clone(),
            self.outputs.arrays[0].fill,
            tile,
            expected,
        ))
    }
}

impl BlockSender for ForTile<Arc<Gather>> {
    fn write(&mut self, round: &BlockInputs, _: &mut [u8], out: &mut [u8]) -> WrittenBlock {
        write_plain(
            &self.exchange.decoder,
            &TileInputs::new(&self.cells, round.chunks),
            round.number,
            out,
        )
    }
}

impl BlockReceiver for ForTile<&Gather> {
    fn finish(
        &self,
        tile: Received,
        expected: &BlockSet,
        out: &mut [&mut [u8]],
    ) -> Result<TileCounts, Error> {
        let (Gather { decoder, outputs, .. }, cells) = (self.exchange, &self.cells);
        let expected = Some(expected);
        let mut checked = CheckedBlocks::new(tile.blocks, cells, decoder.element_bytes(), expected);
        outputs.fill_padding(cells, out);
        let valid = assemble(decoder, cells, &mut checked, out[0])?;
        Ok(TileCounts { elements: checked.totals()?.1.elements, valid })
    }
}
