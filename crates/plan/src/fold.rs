//! A daily maximum or minimum that is taken at the reader (journal 098).
//!
//! ```text
//!   hours   |||||||||||||||||||||||||||||||||||||||||||||||||   steps: boxes that are read
//!   days    |-----------------------|-----------------------|   boxes that are shuffled
//! ```
//!
//! The stage then shuffles days, as if the source had stored those. Its first axis, its tiles and
//! its input chunks all count days, and only its inputs still count hours.

use std::ops::Range;

use gridshift_grid::{AxisChunks, Encoding};
use gridshift_reduce::{Expr, OutputArray, Reduction, Store};
use serde::{Deserialize, Serialize};

/// How a reader turns the elements of a map into one for each period along the first axis.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fold {
    /// Whether a period's greatest or its least value is taken.
    pub store: Store,
    /// An expression of that extreme, which gives the element that is shuffled.
    pub then: Expr,
    /// The index of the first period.
    pub(crate) first_period: u64,
    /// The index of the fold's first element.
    pub(crate) origin: u64,
    /// The elements of each period, counted from `origin`.
    pub(crate) periods: AxisChunks,
    /// The boxes in which elements are read, counted from index 0.
    pub(crate) steps: AxisChunks,
}

impl Fold {
    /// The encoding of the extremes of elements that have this `encoding`. It is `float64`.
    pub fn extremes(encoding: &Encoding) -> Encoding {
        OutputArray::of(&Reduction::of("max"), encoding).encoding()
    }

    /// The period of the element at `index`.
    pub fn period_of(&self, index: u64) -> u64 {
        self.first_period + self.periods.chunk_at(index - self.origin)
    }

    /// The elements of these `periods`.
    pub(crate) fn elements_of(&self, periods: &Range<u64>) -> Range<u64> {
        let own = periods.start - self.first_period..periods.end - self.first_period;
        let elements = self.periods.stored_range(&own);
        self.origin + elements.start..self.origin + elements.end
    }

    /// The steps in which the box of these `periods` is read.
    pub(crate) fn steps_of(
        &self,
        periods: &Range<u64>,
    ) -> impl Iterator<Item = Range<u64>> + use<'_> {
        self.steps.chunks_in(self.elements_of(periods)).map(|step| self.steps.range(step))
    }
}
