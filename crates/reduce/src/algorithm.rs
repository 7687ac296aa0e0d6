//! How each reduction is computed.
//!
//! Every [`Op`] has an algorithm, and every algorithm writes its result array. There is no case for
//! "none", so a new op does not compile until it has one.

use gridshift_grid::{Method, Op};

use crate::aggregate::{AccumulatorFactory, min_max, sum, variance};

pub(crate) enum Algorithm<'a> {
    /// The count of valid values, which every reduction writes as its last array.
    Count,
    /// Values are folded into a small state for each cell.
    Fold(AccumulatorFactory),
    /// These quantiles are selected by a method of NumPy's, or with `None` as a median is.
    Select(&'a [f64], Option<Method>),
}

impl<'a> Algorithm<'a> {
    /// `is_wide_integer` says that values are 64-bit integers, which `f64` does not hold exactly.
    pub fn of(op: &'a Op, method: Method, is_wide_integer: bool) -> Self {
        match op {
            Op::Count => Self::Count,
            Op::Quantile(levels) => Self::Select(levels, Some(method)),
            Op::Median => Self::Select(&[0.5], None),
            Op::Sum => Self::Fold(sum::SUM),
            Op::Mean => Self::Fold(sum::MEAN),
            Op::Var => Self::Fold(variance::VAR),
            Op::Std => Self::Fold(variance::STD),
            Op::Min if is_wide_integer => Self::Fold(min_max::INTEGER_MIN),
            Op::Max if is_wide_integer => Self::Fold(min_max::INTEGER_MAX),
            Op::Min => Self::Fold(min_max::MIN),
            Op::Max => Self::Fold(min_max::MAX),
        }
    }
}
