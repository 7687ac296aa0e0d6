//! The exchange of quantiles that share one pair of bounds for each cell.

use std::sync::Arc;

use gridshift_grid::Tile;

use super::{
    Quantiles,
    bounds::{Bounds, version_of, write_version},
    filter::write_filtered,
    quantize, schedule,
    select::{self, Selection, Tightened},
    top_k::{TopKEntry, TopKWriter},
};
use crate::{
    BlockCodec, BlockInputs, BlockReceiver, BlockSender, BlockSet, Blocks, Error, Exchange,
    ExchangeOptions, Feedback, FeedbackCosts, LinearBytes, MinCount, Received, TileCosts,
    TileCounts, WindowTable, WrittenBlock,
    block::{
        BlockBuilder, BlockKind,
        bitpack::BitPacking,
        check::{CheckedBlocks, beside_check, with_check},
        coverage::Coverage,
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
/// Bounds enclose about so many keys more than their margins need, for rounding and interpolation.
const EXTRA_PRUNED_KEYS: f64 = 8.0;

/// Owners send sampled bounds as feedback, and readers send only the values between them.
#[derive(Debug)]
pub(crate) struct OrderStatistics {
    pub quantiles: Quantiles,
    pub decoder: ValueDecoder,
    codec: BitPacking,
    outputs: Outputs,
    options: ExchangeOptions,
}

/// What an owner knows of the bounds of one group of quantiles.
#[derive(Clone, Copy, Default)]
pub(crate) struct KnownBounds<'a> {
    /// The exact bounds, if there are any. They are no looser than any of `versions`.
    pub state: Option<&'a [u8]>,
    pub versions: &'a [u64],
}

impl<'a> KnownBounds<'a> {
    pub fn of(feedback: Option<&'a Feedback>) -> Self {
        let known = |feedback: &'a Feedback| Self {
            state: Some(&feedback.state),
            versions: &feedback.versions,
        };
        feedback.filter(|feedback| !feedback.versions.is_empty()).map(known).unwrap_or_default()
    }

    /// Whether the bounds have already been narrowed to those in `message`.
    pub fn includes(self, message: &[u8]) -> bool {
        self.versions.contains(&version_of(message))
    }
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
        let (rows, row_bytes) =
            (cells.max_rows() as f64, (cells.count * decoder.key_bytes()) as f64);
        let feedback = || FeedbackCosts {
            state_bytes: self.state_bytes(cells) as u64,
            message_bytes: self.message_bytes(cells) as u64,
            scratch: LinearBytes::fixed(self.state_bytes(cells) as u64),
            expected_share_sent: EXPECTED_SHARE_SENT,
            min_pruned_bytes: (cells.count * size_of::<TopKEntry>()) as f64
                + (quantiles.band.share() * rows + EXTRA_PRUNED_KEYS) * row_bytes,
            margin_bytes: quantiles.band.max_margin()
                * (rows * cells.all_rows() as f64).sqrt()
                * row_bytes,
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

    /// Narrows the bounds in `state` to those in an earlier owner's `message`, and returns them with
    /// the versions that they add. A result between the new bounds is then proved for the blocks that
    /// were filtered by either (journal 103).
    pub fn inherit(
        &self,
        cells: &Cells,
        state: Option<&[u8]>,
        message: &[u8],
    ) -> Result<(Vec<u8>, [u64; 2]), Error> {
        let mut scratch = vec![0; self.state_bytes(cells)];
        let inherited =
            self.dequantize(cells, message, &mut scratch).ok_or(Error::FeedbackFailed)?;
        let own = state.map_or(Ok(inherited), |state| self.parse_bounds(cells, state))?;
        let mut state = if self.decoder.has_wide_keys() {
            own.intersect::<i64>(inherited)
        } else {
            own.intersect::<i32>(inherited)
        };
        let version = self.write_version(&mut state);
        Ok((state, [inherited.version, version]))
    }

    /// Gives exact or quantised `bounds` their version, and returns it.
    fn write_version(&self, bounds: &mut [u8]) -> u64 {
        write_version(bounds, self.quantiles.statistics[0].level.to_bits());
        version_of(bounds)
    }

    fn check<'a, 'p>(
        &self,
        cells: &'a Cells,
        blocks: Blocks<'p>,
        expected: Option<&'a BlockSet>,
        known: KnownBounds<'a>,
    ) -> CheckedBlocks<'a, 'p> {
        CheckedBlocks::new(blocks, cells, self.decoder.element_bytes(), expected)
            .filtered_by(known.versions)
    }

    /// Merges `blocks` into one that holds each cell's top k keys, and returns its length.
    pub fn compact(
        &self,
        cells: &Cells,
        (blocks, known): (&[&[u8]], KnownBounds),
        work_bytes: u64,
        out: &mut [u8],
    ) -> Result<usize, Error> {
        let mut checked = self.check(cells, Blocks::Resident(blocks), None, known);
        let (numbers, mut coverage) = checked.totals()?;
        coverage.bounds_version = known.state.map_or(0, version_of);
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
        (blocks, previous): (Blocks, KnownBounds),
        work_bytes: u64,
        draws: u64,
        out: &mut [u8],
    ) -> Result<(Feedback, Option<usize>), Error> {
        let mut checked = self.check(cells, blocks, None, previous);
        let mut selection = self.selection(cells, previous.state, work_bytes)?;
        selection.fit_columns(&mut checked)?;
        let builder = BlockBuilder::new(out, checked.totals()?.0.words());
        let mut pruned = builder.map(|builder| TopKWriter::new(builder, cells.count));
        let (Tightened { mut state, widths, has_missed }, quantize): (_, fn(Bounds, &_, u32) -> _) =
            if self.decoder.has_wide_keys() {
                (
                    selection.tighten::<i64>(draws, &mut checked, &mut pruned)?,
                    quantize::quantize::<i64>,
                )
            } else {
                (
                    selection.tighten::<i32>(draws, &mut checked, &mut pruned)?,
                    quantize::quantize::<i32>,
                )
            };
        let bounds_version = self.write_version(&mut state);
        let mut message =
            quantize(self.parse_bounds(cells, &state)?, &widths, self.options.readers);
        let versions =
            [previous.versions, &[self.write_version(&mut message), bounds_version]].concat();
        // Pruning is filtering by the new bounds, so the block names their version.
        let coverage = Coverage { bounds_version, ..checked.totals()?.1 };
        let pruned_len =
            pruned.and_then(|writer| Some(writer.finish()?.seal(BlockKind::Partial, coverage)));
        Ok((Feedback { state, versions, message: message.into(), has_missed }, pruned_len))
    }

    /// Writes the quantiles and the counts, proved against the tile's last `bounds`. Returns the
    /// number of elements behind them.
    pub fn finish(
        &self,
        cells: &Cells,
        blocks: Blocks,
        (expected, bounds): (&BlockSet, KnownBounds),
        work_bytes: u64,
        writer: &mut ResultWriter,
    ) -> Result<u64, Error> {
        let mut selection = self.selection(cells, bounds.state, work_bytes)?;
        let mut checked = self.check(cells, blocks, Some(expected), bounds);
        if selection.bounds.is_some() {
            selection.fit_columns(&mut checked)?;
        }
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
        Ok(Selection {
            quantiles,
            decoder,
            cells,
            bounds,
            work_bytes: beside_check(work_bytes),
            column_len: cells.max_rows(),
        })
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
        let selection =
            Selection { quantiles, decoder, cells, bounds: None, work_bytes, column_len: 0 };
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
    fn compact(
        &self,
        blocks: &[&[u8]],
        feedback: Option<&Feedback>,
        work_bytes: u64,
        out: &mut [u8],
    ) -> Result<usize, Error> {
        self.exchange.compact(&self.cells, (blocks, KnownBounds::of(feedback)), work_bytes, out)
    }

    fn feedback(
        &self,
        sample: Received,
        draws: u64,
        out: &mut [u8],
    ) -> Result<(Feedback, Option<usize>), Error> {
        let previous = KnownBounds::of(sample.feedback);
        self.exchange.tighten(&self.cells, (sample.blocks, previous), sample.work_bytes, draws, out)
    }

    fn inherit(&self, feedback: &mut Feedback, message: &[u8]) -> Result<(), Error> {
        let known = KnownBounds::of(Some(feedback));
        if !known.includes(message) {
            let (state, versions) = self.exchange.inherit(&self.cells, known.state, message)?;
            feedback.state = state;
            feedback.versions.extend(versions);
        }
        Ok(())
    }

    fn finish(
        &self,
        tile: Received,
        expected: &BlockSet,
        out: &mut [&mut [u8]],
    ) -> Result<TileCounts, Error> {
        let Self { exchange, cells } = self;
        let bounds = KnownBounds::of(tile.feedback);
        exchange.outputs.write(cells, out, |writer| {
            exchange.finish(cells, tile.blocks, (expected, bounds), tile.work_bytes, writer)
        })
    }
}
