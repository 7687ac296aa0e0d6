//! The accumulators of consecutive cells, and their encoding in a block.
//!
//! ```text
//!   page   length (4 bytes) │ a column of counts │ what each accumulator encodes
//! ```

use std::ops::Range;

use super::{
    Accumulator, Aggregates, BAD_STATE, CellBytes, Values,
    column::{self, PAGE_CELLS},
};
use crate::{
    Error,
    block::{Block, Body, RUN, append},
    layout::cells::{Cells, Direction},
    output::{ResultWriter, Scalar},
    values::decode::ValueDecoder,
};

/// Room for one run of decoded values, and for their residues.
pub(super) type DecodeBuffer = [[f64; RUN]; 2];

/// The state of all of a request's [`Aggregates`] in consecutive cells of a tile.
pub(crate) struct Accumulators {
    /// The cells. The first is at the start of a page.
    range: Range<usize>,
    /// The number of valid values of each cell.
    pub(super) counts: Vec<u64>,
    pub(super) each: Vec<Box<dyn Accumulator>>,
    page_bytes: usize,
}

impl Accumulators {
    /// What a cell takes without any accumulator: its count, and its share of a page's length.
    pub(super) const COUNT_BYTES: CellBytes = CellBytes {
        memory: 8,
        encoded: column::MAX_CELL_BYTES + size_of::<u32>(),
        usual_encoded: 1,
    };

    pub(super) fn new(
        aggregates: &Aggregates,
        decoder: &ValueDecoder,
        range: Range<usize>,
    ) -> Self {
        let new = |(_, factory): &(_, super::AccumulatorFactory)| {
            (factory.new)(decoder.range(), range.len())
        };
        let each = aggregates.0.iter().map(new).collect();
        let page_bytes = range.len().min(PAGE_CELLS) * aggregates.cell_bytes(decoder).encoded;
        Accumulators { counts: vec![0; range.len()], range, each, page_bytes }
    }

    /// Decodes at most [`RUN`] stored elements, and adds them from `cell` on.
    pub(super) fn add_run(
        &mut self,
        decoder: &ValueDecoder,
        stored: &[u8],
        (cell, direction): (usize, Direction),
        [rounded, residues]: &mut DecodeBuffer,
    ) {
        let len = stored.len() / decoder.element_bytes();
        let rounded = &mut rounded[..len];
        decoder.values(stored, rounded);
        let residues = decoder.residues(stored, rounded, &mut residues[..len]);
        let values = Values { isa: decoder.isa, cell, direction, rounded, residues };
        values.fold_into(&mut self.counts, |count, value| {
            count.wrapping_add(u64::from(!value.is_nan()))
        });
        self.each.iter_mut().for_each(|accumulator| accumulator.update(&values));
    }

    /// Adds what a block of values or of partial aggregates holds for these cells.
    pub(super) fn add_block(
        &mut self,
        decoder: &ValueDecoder,
        cells: &Cells,
        block: &[u8],
    ) -> Result<(), Error> {
        let width = decoder.element_bytes();
        match Block::parse(block, width)?.body {
            Body::Plain { pieces, elements } => {
                let mut decoded = [[0.0; RUN]; 2];
                pieces.for_each_span(cells, &self.range.clone(), |span| {
                    let stored = &elements[span.start * width..][..span.len * width];
                    self.add_run(decoder, stored, (span.cell, span.direction), &mut decoded);
                })
            }
            Body::Partial { records, .. } => self.merge(records),
            Body::Filtered { .. } => Err(Error::Malformed("filtered values cannot be aggregated")),
        }
    }

    /// Adds these cells' part of the pages of a whole tile.
    fn merge(&mut self, mut pages: &[u8]) -> Result<(), Error> {
        let mut next_page = || {
            let len = u32::from_le_bytes(column::take_bytes(&mut pages)?);
            pages.split_off(..len as usize).ok_or(BAD_STATE)
        };
        for _ in 0..self.range.start / PAGE_CELLS {
            next_page()?;
        }
        for cells in self.pages() {
            let mut page = next_page()?;
            let counts = column::take(&mut page, cells.len())?;
            for (count, more) in self.counts[cells.clone()].iter_mut().zip(counts) {
                *count = count.saturating_add(more);
            }
            self.each.iter_mut().try_for_each(|each| each.merge(cells.clone(), &mut page))?;
        }
        Ok(())
    }

    /// Writes the pages, and returns their length if they fit.
    pub fn encode(&self, mut out: &mut [u8]) -> Option<usize> {
        let (mut page, mut len) = (Vec::with_capacity(self.page_bytes), 0);
        for cells in self.pages() {
            page.clear();
            column::put(self.counts[cells.clone()].iter().copied(), &mut page);
            self.each.iter().for_each(|accumulator| accumulator.encode(cells.clone(), &mut page));
            len += append(&mut out, &(page.len() as u32).to_le_bytes())?;
            len += append(&mut out, &page)?;
        }
        Some(len)
    }

    /// The cells of each page, counted from the first of these cells.
    fn pages(&self) -> impl Iterator<Item = Range<usize>> + use<> {
        let len = self.range.len();
        (0..len).step_by(PAGE_CELLS).map(move |first| first..len.min(first + PAGE_CELLS))
    }

    /// Writes the result of every reduction for every cell.
    pub fn finish(
        &self,
        aggregates: &Aggregates,
        cells: &Cells,
        output: &mut ResultWriter,
    ) -> Result<(), Error> {
        for (cell, count) in self.counts() {
            for ((field, _), accumulator) in aggregates.0.iter().zip(&self.each) {
                let result = match count {
                    // As in xarray's resample, a period without any element has no sum, not even 0.
                    0 if cells.rows_of(cell) == 0 => Scalar::NONE,
                    0 => accumulator.finish_without_values(),
                    _ => accumulator.finish(cell - self.range.start, count),
                };
                match result {
                    Scalar::Float(value) => output.set(*field, 0, cell, value),
                    Scalar::Integer(value) => output.set_integer(*field, cell, value)?,
                }
            }
        }
        Ok(())
    }

    /// Each cell, and its count of valid values.
    pub fn counts(&self) -> impl Iterator<Item = (usize, u64)> {
        self.range.clone().zip(self.counts.iter().copied())
    }
}
