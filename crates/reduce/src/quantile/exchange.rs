//! The exchange of quantiles that share one pair of bounds for each cell.

use std::sync::Arc;

use gridshift_grid::Tile;

use super::{
    Quantiles,
    bounds::Bounds,
    filter::write_filtered,
    quantize, schedule,
    select::{self, Selection},
    top_k::TopKWriter,
};
use crate::{
    BlockCodec, BlockInputs, BlockReceiver, BlockSender, BlockSet, Blocks, Error, Exchange,
    ExchangeOptions, Feedback, FeedbackCosts, LinearBytes, MinCount, Received, TileCosts,
    TileCounts, WindowTable, WrittenBlock,
    block::{
        BlockBuilder, BlockKind,
        bitpack::BitPacking,
        check::{CheckedBlocks, beside_check, with_check},
        coverage::{BoundsHistory, Coverage},
        max_compacted_bytes,
        writer::{OUTPUT_FITS, max_values_bytes, write_plain},
    },
    exchange::{ForTile, outputs::Outputs},
    layout::{cells::Cells, inputs::TileInputs},
    output::ResultWriter,
    simd::LANES,
    values::decode::ValueDecoder,
};

/// The share of the input's bytes that plans and sizing expect to be sent for each pair of bounds
/// (journal 004).
const EXPECTED_SHARE_SENT: f64 = 0.3;

/// Owners send sampled bounds as feedback, and readers send only the values between them.
#[derive(Debug)]
pub(crate) struct OrderStatistics {
    pub quantiles: Quantiles,
    pub decoder: ValueDecoder,
    codec: BitPacking,
    outputs: Outputs,
    options: ExchangeOptions,
}

impl OrderStatistics {
    pub fn new(
        quantiles: Quantiles,
        decoder: ValueDecoder,
        outputs: Outputs,
        options: ExchangeOptions,
    ) -> Self {
        Self { quantiles, codec: BitPacking(decoder.clone()), decoder, outputs, options }
    }

    pub fn costs_of(&self, cells: &Cells) -> TileCosts {
        let Self { quantiles, decoder, options, .. } = self;
        let bitmaps = if options.uses_feedback { quantiles.band.sides() } else { 0 };
        let feedback = || FeedbackCosts {
            state_bytes: self.state_bytes(cells) as u64,
            message_bytes: self.message_bytes(cells) as u64,
            scratch: LinearBytes::fixed(self.state_bytes(cells) as u64),
            expected_share_sent: EXPECTED_SHARE_SENT,
        };
        let shrinks = |&cell_bytes: &usize| cell_bytes < cells.max_rows() * decoder.element_bytes();
        let top_k_bytes = select::top_k_cell_bytes(quantiles, decoder, cells).filter(shrinks);
        let work_bytes =
            |is_streamed| with_check(select::work_bytes(quantiles, decoder, cells, is_streamed));
        TileCosts {
            values: Some(max_values_bytes(decoder, bitmaps)),
            feedback: options.uses_feedback.then(feedback),
            compacted_bytes: top_k_bytes.map(|bytes| max_compacted_bytes(cells, bytes)),
            resident_work_bytes: work_bytes(false),
            streamed_work_bytes: work_bytes(true),
            ..TileCosts::default()
        }
    }

    /// The length of a tile's exact bounds.
    pub fn state_bytes(&self, cells: &Cells) -> usize {
        Bounds::bytes(cells.count * self.decoder.key_bytes(), self.quantiles.band.sides())
    }

    /// The length of a tile's quantised bounds.
    pub fn message_bytes(&self, cells: &Cells) -> usize {
        quantize::bytes(cells.count, self.decoder.key_bytes(), self.quantiles.band.sides())
    }

    /// Writes a block of all of the round's values.
    pub fn write_plain(&self, cells: &Cells, round: &BlockInputs, out: &mut [u8]) -> WrittenBlock {
        write_plain(&self.decoder, &TileInputs::new(cells, round.chunks), round.number, out)
    }

    /// Writes a block that is filtered by the bounds in `message`, which are dequantised into
    /// `scratch`. `None` if they are not for this tile.
    pub fn write_filtered(
        &self,
        cells: &Cells,
        round: &BlockInputs,
        message: &[u8],
        scratch: &mut [u8],
        out: &mut [u8],
    ) -> Option<WrittenBlock> {
        let bounds = self.dequantize(cells, message, scratch)?;
        Some(write_filtered(&self.decoder, cells, round, bounds, out).expect(OUTPUT_FITS))
    }

    /// The bounds in `message`, as readers filter by them. `None` if they are not for this tile.
    fn dequantize<'a>(
        &self,
        cells: &Cells,
        message: &[u8],
        scratch: &'a mut [u8],
    ) -> Option<Bounds<'a>> {
        let Self { decoder, quantiles, options, .. } = self;
        if !options.uses_feedback || message.len() != self.message_bytes(cells) {
            return None;
        }
        let state = scratch.get_mut(..self.state_bytes(cells))?;
        let dequantize = if decoder.has_wide_keys() {
            quantize::dequantize::<i64>
        } else {
            quantize::dequantize::<i32>
        };
        dequantize(decoder.isa, message, quantiles.band.sides(), state);
        self.parse_bounds(cells, state).ok()
    }

    /// Narrows the bounds in `state` to those in an earlier owner's `message`. A result between the
    /// new bounds is then proved for the blocks that were filtered by either (journal 103).
    pub fn inherit(
        &self,
        cells: &Cells,
        state: Option<&[u8]>,
        message: &[u8],
    ) -> Result<Vec<u8>, Error> {
        let mut scratch = vec![0; self.state_bytes(cells)];
        let inherited =
            self.dequantize(cells, message, &mut scratch).ok_or(Error::FeedbackFailed)?;
        let own = state.map_or(Ok(inherited), |state| self.parse_bounds(cells, state))?;
        if self.decoder.has_wide_keys() {
            own.intersect::<i64>(inherited)
        } else {
            own.intersect::<i32>(inherited)
        }
    }

    /// Merges `blocks` into one that holds each cell's top k keys, and returns its length.
    pub fn compact(
        &self,
        cells: &Cells,
        blocks: &[&[u8]],
        work_bytes: u64,
        out: &mut [u8],
    ) -> Result<usize, Error> {
        let mut checked =
            CheckedBlocks::new(Blocks::Resident(blocks), cells, self.decoder.element_bytes(), None);
        let (numbers, coverage) = checked.totals()?;
        let builder = BlockBuilder::new(out, numbers.words()).ok_or(Error::CannotCompact)?;
        let mut writer = TopKWriter::new(builder, cells.count);
        self.selection(cells, None, work_bytes)?.compact(&mut checked, &mut writer)?;
        Ok(writer.finish().ok_or(Error::CannotCompact)?.seal(BlockKind::Partial, coverage))
    }

    /// Makes bounds from `blocks` that are no looser than the `previous` ones. Also prunes the blocks
    /// into `out`, as [`BlockReceiver::feedback`] says.
    pub fn tighten(
        &self,
        cells: &Cells,
        (blocks, previous): (Blocks, Option<&[u8]>),
        work_bytes: u64,
        draws: u64,
        out: &mut [u8],
    ) -> Result<(Feedback, Option<usize>), Error> {
        let mut checked = CheckedBlocks::new(blocks, cells, self.decoder.element_bytes(), None);
        let mut pruned = None;
        if !checked.is_streamed() {
            let builder = BlockBuilder::new(out, checked.totals()?.0.words());
            pruned = builder.map(|builder| TopKWriter::new(builder, cells.count));
        }
        let selection = self.selection(cells, previous, work_bytes)?;
        let ((state, has_missed), quantize): (_, fn(Bounds, u32) -> _) = if self
            .decoder
            .has_wide_keys()
        {
            (selection.tighten::<i64>(draws, &mut checked, &mut pruned)?, quantize::quantize::<i64>)
        } else {
            (selection.tighten::<i32>(draws, &mut checked, &mut pruned)?, quantize::quantize::<i32>)
        };
        let bounds = self.parse_bounds(cells, &state)?;
        // If the history has no room for this version, the message gets none, and filters nothing.
        let version = BoundsHistory::of(&state[size_of::<BoundsHistory>()..]);
        let is_recorded = bounds.history.union(version) == Some(bounds.history);
        let history = if is_recorded { version } else { BoundsHistory::default() };
        let message = quantize(Bounds { history, ..bounds }, self.options.readers).into();
        // Pruning is filtering by the new bounds, so the block names their version too.
        let coverage = checked.totals()?.1;
        let pruned_len = pruned.and_then(|writer| {
            let bounds_history = coverage.bounds_history.union(version)?;
            Some(writer.finish()?.seal(BlockKind::Partial, Coverage { bounds_history, ..coverage }))
        });
        Ok((Feedback { state, message, has_missed }, pruned_len))
    }

    /// Writes the quantiles and the counts, proved against the tile's last `bounds`. Returns the
    /// number of elements behind them.
    pub fn finish(
        &self,
        cells: &Cells,
        blocks: Blocks,
        (expected, bounds): (&BlockSet, Option<&[u8]>),
        work_bytes: u64,
        writer: &mut ResultWriter,
    ) -> Result<u64, Error> {
        let selection = self.selection(cells, bounds, work_bytes)?;
        let history = selection.bounds.map(|bounds| bounds.history).unwrap_or_default();
        let element_bytes = self.decoder.element_bytes();
        let mut checked =
            CheckedBlocks::new(blocks, cells, element_bytes, Some((expected, history)));
        selection.finish(&mut checked, writer)?;
        Ok(checked.totals()?.1.elements)
    }

    fn parse_bounds<'a>(&self, cells: &Cells, bytes: &'a [u8]) -> Result<Bounds<'a>, Error> {
        Bounds::parse(bytes, cells.count * self.decoder.key_bytes(), self.quantiles.band.sides())
    }

    fn selection<'a>(
        &'a self,
        cells: &'a Cells,
        bounds: Option<&'a [u8]>,
        work_bytes: u64,
    ) -> Result<Selection<'a>, Error> {
        let Self { quantiles, decoder, .. } = self;
        let bounds = bounds.map(|bytes| self.parse_bounds(cells, bytes)).transpose()?;
        Ok(Selection { quantiles, decoder, cells, bounds, work_bytes: beside_check(work_bytes) })
    }
}

impl Exchange for OrderStatistics {
    fn name(&self) -> String {
        "order statistics".into()
    }

    fn costs(&self, tile: &Tile) -> TileCosts {
        self.costs_of(&Cells::new(tile))
    }

    fn feedback_schedule(&self, tile: &Tile, draws: u64) -> Vec<f64> {
        schedule::sample_shares(std::slice::from_ref(self), &Cells::new(tile), draws, self.options)
    }

    fn codec(&self) -> &dyn BlockCodec {
        &self.codec
    }

    fn reduce_windows(
        &self,
        tile: &Tile,
        table: &WindowTable,
        work_bytes: u64,
        out: &mut [&mut [u8]],
    ) -> Option<Result<TileCounts, Error>> {
        let (Self { quantiles, decoder, outputs, .. }, cells) = (self, &Cells::new(tile));
        // The tile does not know how many elements a window has.
        if table.rows[0].len() < LANES * decoder.element_bytes()
            || outputs.min_count == MinCount::All
        {
            return None;
        }
        let work_bytes = work_bytes as usize;
        let selection = Selection { quantiles, decoder, cells, bounds: None, work_bytes };
        let k = selection.list_len(table)?;
        Some(outputs.write(cells, out, |writer| {
            if decoder.has_wide_keys() {
                selection.finish_windows::<i64>(table, k, writer)?;
            } else {
                selection.finish_windows::<i32>(table, k, writer)?;
            }
            Ok(tile.region.elements())
        }))
    }

    fn sender(self: Arc<Self>, tile: &Tile) -> Box<dyn BlockSender> {
        ForTile::boxed(self, tile)
    }

    fn receiver(&self, tile: &Tile) -> Box<dyn BlockReceiver + '_> {
        ForTile::boxed(self, tile)
    }
}

impl BlockSender for ForTile<Arc<OrderStatistics>> {
    fn write(&mut self, round: &BlockInputs, scratch: &mut [u8], out: &mut [u8]) -> WrittenBlock {
        let Self { exchange, cells } = self;
        let filter = |message| exchange.write_filtered(cells, round, message, scratch, out);
        let filtered = round.feedback.and_then(filter);
        filtered.unwrap_or_else(|| exchange.write_plain(cells, round, out))
    }
}

impl BlockReceiver for ForTile<&OrderStatistics> {
    fn compact(&self, blocks: &[&[u8]], work_bytes: u64, out: &mut [u8]) -> Result<usize, Error> {
        self.exchange.compact(&self.cells, blocks, work_bytes, out)
    }

    fn feedback(
        &self,
        sample: Received,
        draws: u64,
        out: &mut [u8],
    ) -> Result<(Feedback, Option<usize>), Error> {
        let previous = sample.feedback.map(|feedback| &feedback.state[..]);
        self.exchange.tighten(&self.cells, (sample.blocks, previous), sample.work_bytes, draws, out)
    }

    fn inherit(&self, state: Option<&[u8]>, message: &[u8]) -> Result<Vec<u8>, Error> {
        self.exchange.inherit(&self.cells, state, message)
    }

    fn finish(
        &self,
        tile: Received,
        expected: &BlockSet,
        out: &mut [&mut [u8]],
    ) -> Result<TileCounts, Error> {
        let Self { exchange, cells } = self;
        let bounds = tile.feedback.map(|feedback| &feedback.state[..]);
        exchange.outputs.write(cells, out, |writer| {
            exchange.finish(cells, tile.blocks, (expected, bounds), tile.work_bytes, writer)
        })
    }
}
