//! The accumulators of consecutive cells, and their encoding as [pages](super::page).

use std::ops::Range;

use gridshift_grid::NumericLabel;
use smallvec::SmallVec;

use super::{
    Accumulator, Aggregates, CellBytes, Scalar, Values,
    column::{self, PAGE_CELLS},
    page::{self, Page},
    zeros,
};
use crate::{
    Error, Reduction,
    block::{Block, BlockBody, RUN, append},
    layout::cells::{Cells, Direction},
    output::ResultWriter,
    simd::{InstructionSet, vectorised},
    values::decode::ValueDecoder,
};

/// Room for one run of decoded values of one input.
#[derive(Clone)]
pub(super) struct DecodeBuffer {
    rounded: [f64; RUN],
    residues: [f64; RUN],
}

impl DecodeBuffer {
    pub const ZERO: Self = DecodeBuffer { rounded: [0.0; RUN], residues: [0.0; RUN] };
}

/// Where a run of elements starts, and which way it goes. See the fields of [`Values`].
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct RunStart {
    pub cell: usize,
    pub direction: Direction,
    pub position: u64,
}

/// The state of all of a request's [`Aggregates`] in consecutive cells of a tile.
pub(crate) struct Accumulators {
    /// The cells. The first is at the start of a page.
    range: Range<usize>,
    /// The number of valid values of each cell.
    pub(super) counts: Vec<u64>,
    pub(super) each: Vec<Box<dyn Accumulator>>,
    /// How many variables the reductions take.
    pub(super) inputs: usize,
    /// The cells in a layer, if the second input has the number of each element's layer.
    per_layer: Option<usize>,
}

impl Accumulators {
    /// The size of a cell with `each` accumulator, its count, and its share of a page's header.
    pub(super) fn cell_bytes(each: &[Box<dyn Accumulator>]) -> CellBytes {
        let encoded = column::MAX_CELL_BYTES + page::HEADER_BYTES;
        let count = CellBytes { memory: 8, encoded, usual_encoded: 1 };
        each.iter().fold(count, |sum, accumulator| sum + accumulator.cell_bytes())
    }

    pub(super) fn new(
        aggregates: &Aggregates,
        decoder: &ValueDecoder,
        cells: &Cells,
        range: Range<usize>,
    ) -> Self {
        assert!(aggregates.inputs() <= 2, "a reduction takes one variable or two");
        let each = aggregates.accumulators(decoder, range.len());
        let (inputs, per_layer) = (aggregates.inputs(), aggregates.groups.map(|_| cells.per_layer));
        Accumulators { counts: zeros(range.len()), range, each, inputs, per_layer }
    }

    /// The first of these cells in their tile.
    pub(super) fn first_cell(&self) -> usize {
        self.range.start
    }

    /// The number of valid values in all cells.
    pub(super) fn valid(&self) -> u64 {
        self.counts.iter().sum()
    }

    /// Decodes at most [`RUN`] `stored` elements of each input into its buffer, and adds them.
    pub(super) fn add_run(
        &mut self,
        decoder: &ValueDecoder,
        stored: &[&[u8]],
        RunStart { cell, direction, position }: RunStart,
        buffers: &mut [DecodeBuffer],
    ) {
        let len = stored[0].len() / decoder.element_bytes();
        for (stored, buffer) in stored.iter().zip(&mut *buffers) {
            decoder.values(stored, &mut buffer.rounded[..len]);
        }
        if let (Some(per_layer), [values, layers]) = (self.per_layer, &mut *buffers) {
            let (values, layers) = (&mut values.rounded[..len], &layers.rounded[..len]);
            return self.scatter(decoder.isa, (cell, direction), values, (layers, per_layer));
        }
        if let [first, second] = buffers {
            vectorised!(decoder.isa, |_simd| {
                for (x, y) in first.rounded[..len].iter_mut().zip(&mut second.rounded) {
                    (*x, *y) =
                        if x.is_nan() | y.is_nan() { (f64::NAN, f64::NAN) } else { (*x, *y) };
                }
            });
        }
        let mut inputs = SmallVec::<[Values; 2]>::new();
        for (stored, DecodeBuffer { rounded, residues }) in stored.iter().zip(buffers) {
            let rounded = &rounded[..len];
            let residues = decoder.residues(stored, rounded, &mut residues[..len]);
            inputs.push(Values {
                isa: decoder.isa,
                cell,
                direction,
                position,
                rounded,
                residues,
                scattered: &[],
            });
        }
        self.update(&inputs);
    }

    /// Adds each of `values` to its layer, unless its cell there is not among these. `first` is the
    /// tile's cell of the first value in layer 0. It overwrites the values.
    fn scatter(
        &mut self,
        isa: InstructionSet,
        (first, direction): (usize, Direction),
        values: &mut [f64],
        (layers, per_layer): (&[f64], usize),
    ) {
        let (start, count) = (self.range.start, self.range.len());
        let cell_of = |index: usize| {
            let in_layer = direction.advance(first, index).wrapping_sub(start);
            in_layer.wrapping_add(layers[index] as u32 as usize * per_layer)
        };
        let run = Values {
            isa,
            cell: cell_of(0),
            direction,
            position: 0,
            rounded: &[],
            residues: &[],
            scattered: &[],
        };
        // Within a region, or a map of a composite, the whole run has one layer and stays a run.
        let has_one_layer = layers.iter().all(|layer| layer.eq(&layers[0]));
        if has_one_layer && run.cell < count && cell_of(values.len() - 1) < count {
            return self.update(&[Values { rounded: values, ..run }]);
        }
        let (mut cells, mut len) = ([0; RUN], 0);
        for index in 0..values.len() {
            let (cell, value) = (cell_of(index), values[index]);
            (cells[len], values[len]) = (cell, value);
            len += usize::from((cell < count) & !value.is_nan() & !layers[index].is_nan());
        }
        if len > 0 {
            self.update(&[Values {
                cell: 0,
                rounded: &values[..len],
                scattered: &cells[..len],
                ..run
            }]);
        }
    }

    fn update(&mut self, inputs: &[Values]) {
        inputs[0].fold_into(&mut self.counts, |count, value| {
            count.wrapping_add(u64::from(!value.is_nan()))
        });
        self.each.iter_mut().for_each(|accumulator| accumulator.update(inputs));
    }

    /// Adds what a block of values or of partial aggregates holds for these cells.
    pub(super) fn add_block(
        &mut self,
        decoder: &ValueDecoder,
        cells: &Cells,
        block: &[u8],
    ) -> Result<(), Error> {
        let width = decoder.element_bytes();
        match Block::parse(block, self.inputs * width)?.body {
            BlockBody::Plain { pieces, elements } => {
                let mut buffers = SmallVec::<[_; 1]>::from_elem(DecodeBuffer::ZERO, self.inputs);
                let input_bytes = elements.len() / self.inputs;
                // An element of any place may belong to a layer of these cells.
                let places = self.per_layer.map_or(self.range.clone(), |per_layer| 0..per_layer);
                pieces.for_each_span(cells, &places, |span| {
                    let of_input = |input| {
                        &elements[input * input_bytes + span.start * width..][..span.len * width]
                    };
                    let stored: SmallVec<[_; 2]> = (0..self.inputs).map(of_input).collect();
                    let start = RunStart {
                        cell: span.cell,
                        direction: span.direction,
                        position: span.position,
                    };
                    self.add_run(decoder, &stored, start, &mut buffers);
                })
            }
            BlockBody::Partial { records, .. } => self.merge(records),
            BlockBody::Filtered { .. } => {
                Err(Error::Malformed("filtered values cannot be aggregated"))
            }
        }
    }

    /// Adds these cells' part of the pages of a whole tile.
    fn merge(&mut self, mut pages: &[u8]) -> Result<(), Error> {
        while !pages.is_empty() {
            let page = Page::take(&mut pages)?;
            if page.first_cell >= self.range.end {
                break;
            } else if page.first_cell >= self.range.start {
                self.merge_page(page)?;
            }
        }
        Ok(())
    }

    /// Adds a page that lies among these cells.
    fn merge_page(&mut self, page: Page) -> Result<(), Error> {
        let (first, mut columns) = (page.first_cell - self.range.start, page.columns());
        let cells = first..self.range.len().min(first + PAGE_CELLS);
        let mut counts = [0; PAGE_CELLS];
        column::take_into(&mut columns, cells.len(), &mut counts)?;
        vectorised!(InstructionSet::best(), |_simd| {
            for (count, &more) in self.counts[cells.clone()].iter_mut().zip(&counts) {
                *count = count.saturating_add(more);
            }
        });
        self.each.iter_mut().try_for_each(|each| each.merge(cells.clone(), &mut columns))
    }

    fn has_values(&self, cells: Range<usize>) -> bool {
        self.counts[cells].iter().any(|&count| count != 0)
    }

    fn encode_page(&self, cells: &Range<usize>, pages: &mut Vec<u8>) {
        Page::put(self.range.start + cells.start, pages, |page| {
            column::put_slice(&self.counts[cells.clone()], page);
            self.each.iter().for_each(|accumulator| accumulator.encode(cells.clone(), page));
        });
    }

    /// Writes the pages, and returns their length if they fit.
    pub fn encode(&self, mut out: &mut [u8]) -> Option<usize> {
        let page_bytes = self.range.len().min(PAGE_CELLS) * Self::cell_bytes(&self.each).encoded;
        let (mut page, mut len) = (Vec::with_capacity(page_bytes), 0);
        for cells in self.pages().filter(|cells| self.has_values(cells.clone())) {
            page.clear();
            self.encode_page(&cells, &mut page);
            len += append(&mut out, &page)?;
        }
        Some(len)
    }

    /// The pages of these accumulators together with `earlier` ones of any cells of the tile, which
    /// this process has written. A page that gains no value is not unpacked.
    pub(super) fn merged_with(mut self, earlier: &[u8]) -> Vec<u8> {
        let max_own_bytes = self.range.len() * Self::cell_bytes(&self.each).encoded;
        let mut merged = Vec::with_capacity(earlier.len() + max_own_bytes);
        let mut earlier = Page::each(earlier).peekable();
        for cells in self.pages() {
            if !self.has_values(cells.clone()) {
                continue;
            }
            let first_cell = self.range.start + cells.start;
            while let Some(page) = earlier.next_if(|page| page.first_cell < first_cell) {
                merged.extend_from_slice(page.bytes);
            }
            if let Some(page) = earlier.next_if(|page| page.first_cell == first_cell) {
                self.merge_page(page).expect("the pages are intact");
            }
            self.encode_page(&cells, &mut merged);
        }
        earlier.for_each(|page| merged.extend_from_slice(page.bytes));
        merged
    }

    /// The cells of each page, counted from the first of these cells.
    fn pages(&self) -> impl Iterator<Item = Range<usize>> + use<> {
        let len = self.range.len();
        (0..len).step_by(PAGE_CELLS).map(move |first| first..len.min(first + PAGE_CELLS))
    }

    /// Writes the result of every reduction for every cell, and the counts.
    pub fn finish(
        &self,
        aggregates: &Aggregates,
        cells: &Cells,
        output: &mut ResultWriter,
    ) -> Result<(), Error> {
        let mut floats = [0.0; RUN];
        for (counts, first) in self.counts.chunks(RUN).zip(self.range.clone().step_by(RUN)) {
            let (floats, has_empty_cells) = (&mut floats[..counts.len()], counts.contains(&0));
            let mut in_use = 0;
            for (array, reduction) in &aggregates.each {
                let shared =
                    self.each[..in_use].iter().find(|earlier| earlier.also_serves(reduction));
                let accumulator = shared.unwrap_or_else(|| &self.each[in_use]);
                in_use += usize::from(shared.is_none());
                let is_written = shared.is_none()
                    && accumulator.finish_floats(first - self.range.start, counts, floats);
                if is_written {
                    output.set_all(*array, first, floats);
                    if !has_empty_cells {
                        continue;
                    }
                }
                for (cell, &count) in (first..).zip(counts) {
                    let result = match count {
                        _ if reduction.spec().has_terms() => {
                            let mut set = |layer, term| output.set(*array, layer, cell, term);
                            accumulator.finish_layers(cell - self.range.start, &mut set);
                            continue;
                        }
                        // As in xarray's resample, a period without any element has no sum, not even 0.
                        0 if cells.has_empty_groups && cells.rows_of(cell) == 0 => Scalar::NONE,
                        0 => accumulator.finish_without_values(),
                        _ if is_written => continue,
                        _ if shared.is_some() => {
                            accumulator.finish_as(reduction, cell - self.range.start, count)
                        }
                        _ => accumulator.finish(cell - self.range.start, count),
                    };
                    write_scalar(output, (*array, reduction), cell, &result)?;
                }
            }
            output.set_counts(first, counts);
        }
        Ok(())
    }
}

#[inline]
fn write_scalar(
    output: &mut ResultWriter,
    (array, reduction): (usize, &Reduction),
    cell: usize,
    result: &Scalar,
) -> Result<(), Error> {
    match *result {
        Scalar::Float(value) => output.set(array, 0, cell, value),
        Scalar::Integer(value) => output.set_integer(array, cell, value)?,
        Scalar::Position(index) => match reduction.labels().and_then(|labels| labels.get(index)) {
            Some(NumericLabel::Int(label)) => output.set_integer(array, cell, label.into())?,
            Some(NumericLabel::Float(label)) => output.set(array, 0, cell, label),
            None => return Err(Error::Malformed("a position has no label")),
        },
    }
    Ok(())
}
