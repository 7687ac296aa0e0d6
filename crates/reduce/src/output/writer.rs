//! Writes the results of a tile's cells into its result chunks.

use std::ops::Range;

use gridshift_grid::Dtype;

use super::{MinCount, OutputArray};
use crate::{Error, layout::cells::Cells};

/// The result chunks of one tile: one for each reduction, and last the count.
pub(crate) struct ResultWriter<'a, 'b> {
    cells: &'a Cells,
    arrays: &'a [OutputArray],
    /// One chunk for each of `arrays`.
    chunks: &'a mut [&'b mut [u8]],
    /// The sum of the counts written so far.
    pub valid: u64,
    /// The cells that lie side by side with the last one written, and the first one's place in a chunk.
    run: (Range<usize>, usize),
}

impl<'a, 'b> ResultWriter<'a, 'b> {
    pub fn new(
        cells: &'a Cells,
        arrays: &'a [OutputArray],
        chunks: &'a mut [&'b mut [u8]],
    ) -> Self {
        ResultWriter { cells, arrays, chunks, valid: 0, run: (0..0, 0) }
    }

    /// Writes a float. Any NaN becomes the array's fill value. An integer array takes no other
    /// float but a sum of booleans.
    #[inline]
    pub fn set(&mut self, array: usize, layer: usize, cell: usize, value: f64) {
        let bits = match self.arrays[array] {
            OutputArray { dtype: Dtype::F32, .. } => {
                let index = self.index(layer, cell);
                let narrow = if value.is_nan() { f32::NAN } else { value as f32 };
                self.chunks[array].as_chunks_mut().0[index] = narrow.to_ne_bytes();
                return;
            }
            OutputArray { fill, .. } if value.is_nan() => fill,
            OutputArray { dtype: Dtype::F64, .. } => value.to_bits(),
            _ => value as u64,
        };
        *self.slot(array, layer, cell) = bits.to_ne_bytes();
    }

    /// Like [`Self::set`], for the first layer of the cells from `first_cell` on.
    pub fn set_all(&mut self, array: usize, first_cell: usize, values: &[f64]) {
        match self.arrays[array] {
            OutputArray { dtype: Dtype::F64, fill, .. } => {
                self.put_all(array, first_cell, values, |value| {
                    if value.is_nan() { fill } else { value.to_bits() }.to_ne_bytes()
                });
            }
            _ => (first_cell..)
                .zip(values)
                .for_each(|(cell, &value)| self.set(array, 0, cell, value)),
        }
    }

    /// Like [`Self::set_count`], for the cells from `first_cell` on.
    pub fn set_counts(&mut self, first_cell: usize, counts: &[u64]) {
        let sum: u128 = counts.iter().map(|&count| u128::from(count)).sum();
        self.valid = self.valid.saturating_add(sum.try_into().unwrap_or(u64::MAX));
        self.put_all(self.arrays.len() - 1, first_cell, counts, u64::to_ne_bytes);
    }

    #[inline]
    fn put_all<T: Copy>(
        &mut self,
        array: usize,
        mut cell: usize,
        mut values: &[T],
        encode: impl Fn(T) -> [u8; 8],
    ) {
        while !values.is_empty() {
            let index = self.index(0, cell);
            let len = values.len().min(self.run.0.end - cell);
            let slots = &mut self.chunks[array].as_chunks_mut().0[index..index + len];
            slots.iter_mut().zip(values).for_each(|(slot, &value)| *slot = encode(value));
            (cell, values) = (cell + len, &values[len..]);
        }
    }

    /// Writes bits that are no value by themselves.
    pub fn set_bits(&mut self, array: usize, layer: usize, cell: usize, bits: u64) {
        *self.slot(array, layer, cell) = bits.to_ne_bytes();
    }

    /// Writes an integer, or fails if the array's type would round it.
    pub fn set_integer(&mut self, array: usize, cell: usize, value: i128) -> Result<(), Error> {
        let OutputArray { dtype, suffix, .. } = self.arrays[array];
        let exact = match dtype {
            Dtype::I64 => i64::try_from(value).ok().map(i64::to_ne_bytes),
            Dtype::U64 => u64::try_from(value).ok().map(u64::to_ne_bytes),
            _ => Some(value as f64).filter(|&float| float as i128 == value).map(f64::to_ne_bytes),
        };
        *self.slot(array, 0, cell) = exact.ok_or(Error::Inexact { op: suffix, value, dtype })?;
        Ok(())
    }

    /// Writes a cell's number of valid values.
    #[inline]
    pub fn set_count(&mut self, cell: usize, count: u64) {
        self.valid = self.valid.saturating_add(count);
        *self.slot(self.arrays.len() - 1, 0, cell) = count.to_ne_bytes();
    }

    /// Blanks the results of cells with too few valid values. All counts must have been written.
    pub fn apply_min_count(&mut self, min_count: MinCount) {
        if min_count == MinCount::default() {
            return;
        }
        let counts = self.arrays.len() - 1;
        for cell in 0..self.cells.count {
            let needed = match min_count {
                MinCount::AtLeast(needed) => needed,
                MinCount::All => self.cells.rows_of(cell) as u64,
            };
            if u64::from_ne_bytes(*self.slot(counts, 0, cell)) < needed {
                for array in 0..counts {
                    for layer in 0..self.arrays[array].layers as usize / self.cells.layers() {
                        self.set(array, layer, cell, f64::NAN);
                    }
                }
            }
        }
    }

    /// Fails if the array `suffix` holds floats, and one lies outside `least..=greatest`.
    pub fn check_dates(&self, suffix: &str, [least, greatest]: [f64; 2]) -> Result<(), Error> {
        for (array, chunk) in self.arrays.iter().zip(self.chunks.iter()) {
            let mut values = chunk.as_chunks().0.iter().map(|&bytes| f64::from_ne_bytes(bytes));
            if array.suffix == suffix
                && array.dtype == Dtype::F64
                && values.any(|value| value < least || value > greatest)
            {
                return Err(Error::DateOutOfRange { op: array.suffix });
            }
        }
        Ok(())
    }

    #[inline]
    fn index(&mut self, layer: usize, cell: usize) -> usize {
        if !self.run.0.contains(&cell) {
            self.run = (self.cells.run_from(cell), self.cells.chunk_index(cell));
        }
        layer * self.cells.chunk_len + self.run.1 + cell - self.run.0.start
    }

    #[inline]
    fn slot(&mut self, array: usize, layer: usize, cell: usize) -> &mut [u8; 8] {
        let index = self.index(layer, cell);
        &mut self.chunks[array].as_chunks_mut().0[index]
    }
}

/// Fills a chunk with one element of `width` bytes, given by its bits.
pub(crate) fn fill(chunk: &mut [u8], width: usize, bits: u64) {
    let element = bits & u64::MAX >> (64 - 8 * width);
    let word =
        (0..8).step_by(width).fold(0, |word, byte| word | element << (8 * byte)).to_ne_bytes();
    let (words, rest) = chunk.as_chunks_mut();
    words.fill(word);
    rest.copy_from_slice(&word[..rest.len()]);
}
