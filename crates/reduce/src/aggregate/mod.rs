//! Reductions that fold values into a small state for each cell.
//!
//! In a partial, each cell has a *record*: its count of valid values, then its accumulators.

mod accumulator;
pub(crate) mod min_max;
pub(crate) mod sum;
mod superaccumulator;
pub(crate) mod variance;

use std::ops::Range;

pub(crate) use self::accumulator::AccumulatorFactory;
use self::accumulator::{Accumulator, BAD_RECORD, CellBytes, Values, put, take};
use crate::{
    Chunk, Error, WrittenBlock,
    block::batch_set::word_of,
    block::check::CheckedBlocks,
    block::coverage::Coverage,
    block::{Block, BlockBuilder, Body, Kind, RUN},
    layout::cells::{Cells, Direction},
    layout::inputs::TileInputs,
    output::{ResultWriter, Scalar},
    values::decode::ValueDecoder,
};

/// The reductions of a request that fold, each with its field. There may be none: it still counts.
#[derive(Clone, Debug, Default)]
pub(crate) struct Aggregates(pub Vec<(usize, AccumulatorFactory)>);

impl Aggregates {
    /// The most that one cell takes, with its count and all its accumulators.
    pub fn cell_bytes(&self, decoder: &ValueDecoder) -> CellBytes {
        // In a record these two are varints, of up to 10 and 3 bytes.
        let count_and_length = CellBytes { memory: 8, encoded: 13 };
        let each = self.0.iter().map(|(_, reduction)| (reduction.cell_bytes)(decoder.range_bits()));
        each.fold(count_and_length, |sum, bytes| sum + bytes)
    }

    /// A guess at the length of a record, for deciding whether folding at the readers pays.
    pub fn usual_record_bytes(&self, decoder: &ValueDecoder) -> usize {
        let range_bits = decoder.range_bits().min(8 * decoder.element_bytes());
        // The bounds leave room for 2^64 terms, which a usual sum is far from needing.
        let usual = |reduction: &AccumulatorFactory| (reduction.cell_bytes)(range_bits).encoded;
        3 + self.0.iter().map(|(_, reduction)| (usual(reduction) * 5 / 9).max(8)).sum::<usize>()
    }

    /// The memory in which `cells` are folded at once.
    pub fn memory_bytes(&self, decoder: &ValueDecoder, cells: usize) -> usize {
        let buffers = 3 * 8 * RUN + (self.0.len() + 1) * (16 << 10);
        buffers + cells * self.cell_bytes(decoder).memory
    }

    /// Folds all blocks, in as few slabs as the room allows, and shows each slab to `visit`.
    pub fn for_each_slab(
        &self,
        decoder: &ValueDecoder,
        cells: &Cells,
        checked: &mut CheckedBlocks,
        room_bytes: usize,
        mut visit: impl FnMut(&Accumulators) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let room_bytes = room_bytes.saturating_sub(self.memory_bytes(decoder, 0));
        for range in cells.slabs((room_bytes / self.cell_bytes(decoder).memory).max(1)) {
            let mut slab = Accumulators::new(self, range);
            checked
                .pass(|blocks| blocks.iter().try_for_each(|p| slab.absorb(decoder, cells, p)))?;
            visit(&slab)?;
        }
        Ok(())
    }
}

/// The accumulators of consecutive cells.
pub(crate) struct Accumulators {
    range: Range<usize>,
    counts: Vec<u64>,
    accumulators: Vec<Box<dyn Accumulator>>,
    decoded: Vec<f64>,
}

impl Accumulators {
    fn new(folding: &Aggregates, range: Range<usize>) -> Self {
        let accumulators =
            folding.0.iter().map(|(_, reduction)| (reduction.new)(range.len())).collect();
        Accumulators {
            counts: vec![0; range.len()],
            range,
            accumulators,
            decoded: vec![0.0; 2 * RUN],
        }
    }

    fn fold(&mut self, decoder: &ValueDecoder, stored: &[u8], cell: usize, direction: Direction) {
        let len = stored.len() / decoder.element_bytes();
        let (rounded, residues) = self.decoded[..2 * len].split_at_mut(len);
        decoder.values(stored, rounded);
        let residues = decoder.residues(stored, rounded, residues);
        let values = Values { isa: decoder.isa, cell, direction, rounded, residues };
        values.update(&mut self.counts, |count, value| {
            count.wrapping_add(u64::from(!value.is_nan()))
        });
        self.accumulators.iter_mut().for_each(|accumulator| accumulator.fold(&values));
    }

    /// Adds what a block of any kind holds for these cells.
    fn absorb(&mut self, decoder: &ValueDecoder, cells: &Cells, block: &[u8]) -> Result<(), Error> {
        let width = decoder.element_bytes();
        match Block::parse(block, width)?.body {
            Body::Plain { pieces, elements } => {
                pieces.for_each_span(cells, &self.range.clone(), |span| {
                    let stored = &elements[span.start * width..][..span.len * width];
                    self.fold(decoder, stored, span.cell, span.direction);
                })
            }
            Body::Partial { records, .. } => self.merge(records),
            Body::Filtered { .. } => Err(Error::Malformed("sieved values cannot be folded")),
        }
    }

    fn merge(&mut self, mut records: &[u8]) -> Result<(), Error> {
        for cell in 0..self.range.end {
            let (count, mut states): (u64, &[u8]) = take(&mut records)?;
            if let Some(cell) = cell.checked_sub(self.range.start).filter(|_| count > 0) {
                self.counts[cell] = self.counts[cell].checked_add(count).ok_or(BAD_RECORD)?;
                self.accumulators.iter_mut().try_for_each(|each| each.merge(cell, &mut states))?;
            }
        }
        Ok(())
    }

    /// Writes the records, and returns their length if they fit.
    pub fn encode(&self, out: &mut [u8]) -> Option<usize> {
        let (mut states, mut len) = (Vec::new(), 0);
        for (cell, &count) in self.counts.iter().enumerate() {
            states.clear();
            if count > 0 {
                self.accumulators
                    .iter()
                    .for_each(|accumulator| accumulator.encode(cell, &mut states));
            }
            len += postcard::to_slice(&(count, &states), &mut out[len..]).ok()?.len();
        }
        Some(len)
    }

    pub fn finish(
        &self,
        folding: &Aggregates,
        cells: &Cells,
        output: &mut ResultWriter,
    ) -> Result<(), Error> {
        for (cell, &count) in self.range.clone().zip(&self.counts) {
            for ((field, reduction), accumulator) in folding.0.iter().zip(&self.accumulators) {
                let answer = match count {
                    // As in xarray's resample, a period without any element has no sum, not even 0.
                    0 if cells.rows_of(cell) == 0 => Scalar::NONE,
                    0 => Scalar::Float(reduction.of_nothing),
                    _ => accumulator.finish(cell - self.range.start, count),
                };
                match answer {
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

/// A tile's accumulators at a reader, which need not keep the input chunks that it has added.
pub struct PartialAggregate {
    decoder: ValueDecoder,
    cells: Cells,
    slab: Accumulators,
    coverage: Coverage,
    stored: Vec<u8>,
}

impl PartialAggregate {
    pub(crate) fn new(folding: &Aggregates, decoder: ValueDecoder, cells: Cells) -> Self {
        let slab = Accumulators::new(folding, 0..cells.count);
        PartialAggregate {
            decoder,
            cells,
            slab,
            coverage: Coverage::default(),
            stored: vec![0; 8 * RUN],
        }
    }

    /// Folds in what the chunks owe the tile.
    pub fn add(&mut self, chunks: &[Chunk]) {
        let batch = TileInputs::new(&self.cells, chunks);
        batch.add_to(&mut self.coverage);
        let width = self.decoder.element_bytes();
        // Runs that continue each other are folded as one, in longer vector loops.
        let (mut cell, mut direction, mut len) = (0, Direction::Across, 0);
        batch.for_each_run(width, |run| {
            if (run.cell, run.direction) != (direction.advance(cell, len), direction)
                || len + run.len > RUN
            {
                self.slab.fold(&self.decoder, &self.stored[..len * width], cell, direction);
                (cell, direction, len) = (run.cell, run.direction, 0);
            }
            run.copy(width, &mut self.stored[len * width..][..run.len * width]);
            len += run.len;
        });
        self.slab.fold(&self.decoder, &self.stored[..len * width], cell, direction);
    }

    /// Writes a block that covers `batch`. `out` must be as long as
    /// [`Kernel::merged_bound`](crate::Kernel::merged_bound).
    pub fn pack(self, batch: u32, out: &mut [u8]) -> WrittenBlock {
        let len = self.write(batch, out).expect("the output is as long as merged_bound");
        WrittenBlock { len, elements: self.coverage.elements, valid: self.slab.counts.iter().sum() }
    }

    fn write(&self, batch: u32, out: &mut [u8]) -> Option<usize> {
        let mut builder = BlockBuilder::new(out, [word_of(batch)].into_iter())?;
        // It has no tails.
        builder.skip_sections(2);
        let len = self.slab.encode(builder.rest())?;
        builder.close_section(len)?;
        Some(builder.seal(Kind::Partial, self.coverage))
    }
}
