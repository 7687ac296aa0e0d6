//! What a reduction must implement to be computed by partial aggregation.

use std::ops::Range;

use crate::{
    Error,
    layout::cells::Direction,
    output::Scalar,
    simd::{InstructionSet, vectorised},
    values::decode::ValueRange,
};

pub(super) const BAD_STATE: Error = Error::Malformed("an accumulator cannot be decoded");

#[derive(Clone, Copy, Debug)]
pub(crate) struct AccumulatorFactory {
    /// Accumulators for so many cells.
    pub(super) new: fn(ValueRange, usize) -> Box<dyn Accumulator>,
}

/// The state of one reduction in consecutive cells.
pub(crate) trait Accumulator: Send {
    /// The most that one cell takes, whatever its values.
    fn cell_bytes(&self) -> CellBytes;

    /// Adds a run of values.
    fn update(&mut self, values: &Values);

    /// Appends the state of one page of cells.
    fn encode(&self, cells: Range<usize>, page: &mut Vec<u8>);

    /// Takes what [`encode`](Self::encode) wrote from the start of `page`, and adds it to `cells`.
    fn merge(&mut self, cells: Range<usize>, page: &mut &[u8]) -> Result<(), Error>;

    /// The result of a cell that has `count` valid values, at least one.
    fn finish(&self, cell: usize, count: u64) -> Scalar;

    /// The result of a cell whose elements are all missing.
    fn finish_without_values(&self) -> Scalar {
        Scalar::NONE
    }

    /// Whether adding the exact sum of some values is the same as adding each of them.
    fn is_additive(&self) -> bool {
        false
    }
}

/// The size of one cell's state. Memory is reserved by these numbers before any value is read.
#[derive(Clone, Copy, Debug)]
pub(crate) struct CellBytes {
    /// The most that it takes in memory.
    pub memory: usize,
    /// The most that it takes when it is encoded, even in a page of one cell.
    pub encoded: usize,
    /// What it usually takes when it is encoded. Only estimates depend on it.
    pub usual_encoded: usize,
}

impl CellBytes {
    /// A state of `count` 64-bit words, each of which is encoded as a [`column`](super::column).
    pub const fn words(count: usize) -> Self {
        let encoded = super::column::MAX_CELL_BYTES * count;
        CellBytes { memory: 8 * count, encoded, usual_encoded: 5 * count }
    }
}

impl std::ops::Add for CellBytes {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        CellBytes {
            memory: self.memory + other.memory,
            encoded: self.encoded + other.encoded,
            usual_encoded: self.usual_encoded + other.usual_encoded,
        }
    }
}

/// A run of decoded values, NaN where they are missing.
pub(crate) struct Values<'a> {
    pub isa: InstructionSet,
    /// The cell of the first value.
    pub cell: usize,
    /// Whether the values go to consecutive cells, or all to one.
    pub direction: Direction,
    /// Each value as the nearest `f64`.
    pub rounded: &'a [f64],
    /// What must be added to each to make it exact. Empty, except for 64-bit integers and for the
    /// sums that an [additive](Accumulator::is_additive) accumulator may be given.
    pub residues: &'a [f64],
}

impl Values<'_> {
    /// Each cell and value.
    pub fn each(&self) -> impl Iterator<Item = (usize, f64)> {
        self.rounded
            .iter()
            .enumerate()
            .map(|(i, &value)| (self.direction.advance(self.cell, i), value))
    }

    /// Applies `step` to each value and the state of its cell, in a vectorised loop.
    #[inline(always)]
    pub fn fold_into<S: Copy>(&self, states: &mut [S], step: impl Fn(S, f64) -> S) {
        let states = &mut states[self.cell..];
        vectorised!(self.isa, |_simd| match self.direction {
            Direction::Across => {
                for (state, &value) in states.iter_mut().zip(self.rounded) {
                    *state = step(*state, value);
                }
            }
            Direction::Along => {
                states[0] = self.rounded.iter().fold(states[0], |state, &value| step(state, value));
            }
        });
    }
}
