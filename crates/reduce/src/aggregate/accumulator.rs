//! What a reduction that folds must declare: `fold`, `merge` and `finish`.
//!
//! A new one needs a file like `extreme.rs`, and more: see "Adding a reduction" in
//! `docs/architecture.md`.

use serde::{Deserialize, Serialize};

use crate::{
    Error,
    layout::cells::Direction,
    output::Scalar,
    simd::{InstructionSet, vectorised},
};

pub(super) const BAD_RECORD: Error = Error::Malformed("an accumulator cannot be decoded");

#[derive(Clone, Copy, Debug)]
pub(crate) struct AccumulatorFactory {
    /// Accumulators for so many cells.
    pub(super) new: fn(usize) -> Box<dyn Accumulator>,
    /// The most that a cell takes, given `ValueDecoder::range_bits`.
    pub(super) cell_bytes: fn(usize) -> CellBytes,
    /// The result of a cell whose elements are all missing.
    pub(super) of_nothing: f64,
}

/// The state of one reduction in some cells. It must not depend on the order of folds and merges.
pub(super) trait Accumulator: Send {
    fn fold(&mut self, values: &Values);
    /// Appends a cell's state.
    fn encode(&self, cell: usize, record: &mut Vec<u8>);
    /// Takes what `encode` wrote from the start of `record`.
    fn merge(&mut self, cell: usize, record: &mut &[u8]) -> Result<(), Error>;
    /// `count` is at least 1.
    fn finish(&self, cell: usize, count: u64) -> Scalar;
}

/// The most that one cell takes, whatever its values.
#[derive(Clone, Copy, Debug)]
pub(crate) struct CellBytes {
    pub memory: usize,
    pub encoded: usize,
}

impl std::ops::Add for CellBytes {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        CellBytes { memory: self.memory + other.memory, encoded: self.encoded + other.encoded }
    }
}

/// A run of decoded values, NaN where they are missing.
pub(super) struct Values<'a> {
    pub isa: InstructionSet,
    pub cell: usize,
    pub direction: Direction,
    pub rounded: &'a [f64],
    /// What must be added to each to make it exact. Empty, except for 64-bit integers.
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

    /// Folds into states that are one number for each cell, in vectors.
    #[inline(always)]
    pub fn update<S: Copy>(&self, states: &mut [S], step: impl Fn(S, f64) -> S) {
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

pub(super) fn put(value: &impl Serialize, record: &mut Vec<u8>) {
    postcard::to_io(value, record).expect("integers always serialise into a Vec");
}

pub(super) fn take<'a, T: Deserialize<'a>>(record: &mut &'a [u8]) -> Result<T, Error> {
    let (value, rest) = postcard::take_from_bytes(record).map_err(|_| BAD_RECORD)?;
    *record = rest;
    Ok(value)
}
