//! The result chunks of a reduction: one for each op, and last the count.

use gridshift_grid::{CountRules, Dtype, Field, MinCount, Op};

use crate::{Error, layout::cells::Cells};

/// What a reduction gives for one cell.
pub(crate) enum Scalar {
    Float(f64),
    /// An integer, which must be written exactly.
    Integer(i128),
}

impl Scalar {
    pub const NONE: Self = Self::Float(f64::NAN);
}

pub(crate) struct ResultWriter<'a, 'b> {
    cells: &'a Cells,
    fields: &'a [Field],
    /// One for each field.
    chunks: &'a mut [&'b mut [u8]],
    /// The sum of the counts written so far.
    pub valid: u64,
}

impl<'a, 'b> ResultWriter<'a, 'b> {
    pub fn new(cells: &'a Cells, fields: &'a [Field], chunks: &'a mut [&'b mut [u8]]) -> Self {
        ResultWriter { cells, fields, chunks, valid: 0 }
    }

    /// Any NaN is written as the field's fill value. It is the only float that an integer field takes.
    pub fn set(&mut self, field: usize, layer: usize, cell: usize, value: f64) {
        debug_assert!(value.is_nan() || self.fields[field].dtype == Dtype::F64);
        let bits = if value.is_nan() { self.fields[field].fill } else { value.to_bits() };
        *self.slot(field, layer, cell) = bits.to_ne_bytes();
    }

    /// Fails rather than round.
    pub fn set_integer(&mut self, field: usize, cell: usize, value: i128) -> Result<(), Error> {
        let Field { dtype, suffix, .. } = self.fields[field];
        let exact = match dtype {
            Dtype::I64 => i64::try_from(value).ok().map(i64::to_ne_bytes),
            Dtype::U64 => u64::try_from(value).ok().map(u64::to_ne_bytes),
            _ => Some(value as f64).filter(|&it| it as i128 == value).map(f64::to_ne_bytes),
        };
        *self.slot(field, 0, cell) = exact.ok_or(Error::Inexact { op: suffix, value, dtype })?;
        Ok(())
    }

    pub fn set_count(&mut self, cell: usize, count: u64) {
        self.valid = self.valid.saturating_add(count);
        *self.slot(self.fields.len() - 1, 0, cell) = count.to_ne_bytes();
    }

    /// Corrects the answers by their counts, once all of `fields` are written.
    pub fn obey(&mut self, rules: CountRules) {
        let (fields, counts) = (self.fields, self.fields.len() - 1);
        for cell in 0..self.cells.count {
            let count = u64::from_ne_bytes(*self.slot(counts, 0, cell));
            let needed = match rules.min_count {
                MinCount::AtLeast(needed) => needed,
                MinCount::All => self.cells.rows_of(cell) as u64,
            };
            let freedom = count.checked_sub(rules.ddof).filter(|&freedom| freedom > 0);
            let unbiasing = freedom.map_or(f64::NAN, |freedom| count as f64 / freedom as f64);
            for (at, field) in fields[..counts].iter().enumerate() {
                let factor = match field.suffix {
                    _ if count < needed => f64::NAN,
                    name if name == Op::Var.name() => unbiasing,
                    name if name == Op::Std.name() => unbiasing.sqrt(),
                    _ => continue,
                };
                for layer in 0..field.layers as usize {
                    let answer = f64::from_ne_bytes(*self.slot(at, layer, cell));
                    self.set(at, layer, cell, answer * factor);
                }
            }
        }
    }

    fn slot(&mut self, field: usize, layer: usize, cell: usize) -> &mut [u8; 8] {
        let index = layer * self.cells.chunk_len + self.cells.chunk_index(cell);
        &mut self.chunks[field].as_chunks_mut().0[index]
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
