//! What a reduction must implement to be computed by partial aggregation.

use std::ops::Range;

use crate::{
    Error, Reduction,
    layout::cells::Direction,
    simd::{InstructionSet, vectorised},
    values::decode::ValueRange,
};

pub(super) const BAD_STATE: Error = Error::Malformed("an accumulator cannot be decoded");

/// What an accumulator is made from.
#[derive(Clone, Copy)]
pub(crate) struct AccumulatorArgs<'a> {
    /// The reduction, with its parameters.
    pub reduction: &'a Reduction,
    /// The number of cells. It is 0 for an accumulator that is only asked for its properties.
    pub cells: usize,
    /// The range and the precision of the values, which decide how wide an exact sum must be. All
    /// inputs have the same encoding.
    pub range: ValueRange,
    /// Whether values are 64-bit integers, and so have [residues](Values::residues).
    pub is_wide_integer: bool,
}

/// The state of one reduction in consecutive cells, like a `GroupsAccumulator` of DataFusion.
///
/// # Notes for implementers
///
/// - **The result must not depend on the order or the grouping of updates and merges**, to the bit.
///   So never add floats: use [`Superaccumulators`](super::Superaccumulators) or integers, and
///   break ties by position. The law suite checks this of every registered reduction.
/// - Skip NaNs. Valid values are counted for you.
/// - Merging the state of a cell that has had no value must change nothing.
/// - Encode the state as [columns](super::column) of 64-bit words. Like the result, these must not
///   depend on the order or the grouping of updates.
/// - A page may come damaged. Then return an error or a wrong result, but do not panic.
///
/// `registry/functions/min_max.rs` is a short example, and `docs/extending.md` has a whole one.
pub(crate) trait Accumulator: Send {
    /// The most that one cell takes, whatever its values.
    fn cell_bytes(&self) -> CellBytes;

    /// Adds a run of values of each input. Where one input is NaN, all are.
    fn update(&mut self, inputs: &[Values]);

    /// Appends the state of one page of cells.
    fn encode(&self, cells: Range<usize>, page: &mut Vec<u8>);

    /// Takes what [`encode`](Self::encode) wrote from the start of `page`, and adds it to `cells`.
    fn merge(&mut self, cells: Range<usize>, page: &mut &[u8]) -> Result<(), Error>;

    /// The result of a cell that has `count` valid values, at least one.
    fn finish(&self, cell: usize, count: u64) -> Scalar;

    /// Writes the results of the cells from `first_cell` on, which have these `counts`, if they are
    /// floats and that is faster than one by one. Returns whether it has.
    fn finish_floats(&self, _first_cell: usize, _counts: &[u64], _out: &mut [f64]) -> bool {
        false
    }

    /// If the result has several layers, calls `set` with each layer of `cell`.
    fn finish_layers(&self, _cell: usize, _set: &mut dyn FnMut(usize, f64)) {}

    /// The result of a cell whose elements are all missing.
    fn finish_without_values(&self) -> Scalar {
        Scalar::NONE
    }

    /// Whether this state also gives the result of another `reduction`, which then keeps none of its own.
    fn also_serves(&self, _reduction: &Reduction) -> bool {
        false
    }

    /// Like [`finish`](Self::finish), for a `reduction` that this state [also serves](Self::also_serves).
    fn finish_as(&self, _reduction: &Reduction, _cell: usize, _count: u64) -> Scalar {
        unreachable!("this accumulator serves no other reduction")
    }

    /// Whether adding the exact sum of some values is the same as adding each of them.
    fn is_additive(&self) -> bool {
        false
    }

    /// The quantile that its result always equals, such as 1 for a maximum. Beside other quantiles
    /// it can then be selected with them, and readers may still filter values.
    fn as_quantile(&self) -> Option<f64> {
        None
    }
}

/// The result of a reduction for one cell.
pub(crate) enum Scalar {
    Float(f64),
    /// An integer, which must be written exactly.
    Integer(i128),
    /// The [position](Values::position) whose label is the result.
    Position(u64),
}

impl Scalar {
    /// No result: NaN, `NaT`, or the fill value of an integer array.
    pub const NONE: Self = Self::Float(f64::NAN);
}

/// The size of one cell's state. Memory is reserved by these numbers before any value is read.
#[derive(Clone, Copy, Debug)]
pub(crate) struct CellBytes {
    /// The most that the cell takes in memory.
    pub memory: usize,
    /// The most that the cell takes when it is encoded, even in a page of one cell.
    pub encoded: usize,
    /// What the cell usually takes when it is encoded. Only estimates depend on it.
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
    /// The source index of the first value along the reduced dimension. Only a reduction that
    /// [uses positions](crate::ReductionSpec::uses_position) may rely on it.
    pub position: u64,
    /// Each value as the nearest `f64`.
    pub rounded: &'a [f64],
    /// What must be added to each of `rounded` to give the exact value. Empty, except for 64-bit
    /// integers and for the sums that an [additive](Accumulator::is_additive) accumulator may be
    /// given.
    pub residues: &'a [f64],
    /// The cell of each value, in place of `cell` and `direction`. Empty, except for a reduction
    /// [of each group](Reduction::for_each_group).
    pub scattered: &'a [usize],
}

impl Values<'_> {
    /// Each cell and value.
    pub fn each(&self) -> impl Iterator<Item = (usize, f64)> {
        self.rounded.iter().enumerate().map(|(index, &value)| (self.cell_of(index), value))
    }

    /// The cell of the value with this `index`.
    #[inline(always)]
    pub fn cell_of(&self, index: usize) -> usize {
        self.scattered.get(index).copied().unwrap_or(self.direction.advance(self.cell, index))
    }

    /// The position of each value, in the order of [`each`](Self::each).
    pub fn positions(&self) -> impl Iterator<Item = u64> {
        let step = u64::from(self.direction == Direction::Along);
        (0..self.rounded.len() as u64).map(move |index| self.position + index * step)
    }

    /// Applies `step` to each value and the state of its cell, in a vectorised loop. Give it a
    /// `move` closure: one that captures by reference was half as fast.
    #[inline(always)]
    pub fn fold_into<S: Copy>(&self, states: &mut [S], step: impl Fn(S, f64) -> S) {
        if !self.scattered.is_empty() {
            let each = self.scattered.iter().zip(self.rounded);
            return each.for_each(|(&cell, &value)| states[cell] = step(states[cell], value));
        }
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
