//! Functions that pass their first argument on, and fail the job at a value for which any answer
//! would be a guess. They run within the expression, so they cost no further pass.

// Exact comparisons are what the checks mean, and `&` keeps their loops free of branches.
#![allow(clippy::float_cmp, clippy::needless_bitwise_bool)]

use crate::simd::{InstructionSet, vectorised};

/// What a check refuses.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Check {
    /// A weight that is NaN, for which xarray raises an error too (journal 1181).
    #[error(
        "the weights have missing values. To leave those cells out, use weights.fillna(0), or on \
         the command line where(isnan(W), 0, W)"
    )]
    MissingWeight,
    /// A sum of `float32` and a `float64` threshold that only bits beyond `float32` tell apart. In
    /// xarray the sum lacks those bits, and the threshold may have come from such sums (journal 1182).
    #[error(
        "a sum or mean of float32 differs from a float64 threshold by less than float32 can tell, so \
         xarray could count it on either side. For xarray's counts, use astype(\"float32\") on the \
         sums, here and before a threshold is made from them. Or use it on the threshold, so that \
         values that round alike are equal. To compare all bits, use astype(\"float64\") on the sums"
    )]
    UndecidedTie,
    /// A value in a cell that CDO has left out of its regridding weights (journal 2504).
    #[error(
        "the regridding weights are for another mask: they leave out cells in which this array has \
         values. Make weights that suit any mask, as with `cdo gencon,GRID -setmisstoc,0 IN WEIGHTS`, \
         or mask those cells with where"
    )]
    ValueUnderMask,
    /// A value that a client computed to make the plan, and that the source no longer gives (journal 4441).
    #[error(
        "the source has changed since dropna or where(drop=True) read its values. Make the request anew"
    )]
    StaleValue,
}

impl Check {
    /// Whether the check refuses any element of the strips. A tie's threshold, or a mask, is in `second`.
    pub(super) fn fails(self, isa: InstructionSet, first: &[f64], second: &[f64]) -> bool {
        vectorised!(isa, |_simd| match self {
            Self::MissingWeight => first.iter().fold(false, |any, weight| any | weight.is_nan()),
            Self::ValueUnderMask => first
                .iter()
                .zip(second)
                .fold(false, |any, (value, &masked)| any | (!value.is_nan() & (masked == 1.0))),
            Self::StaleValue => first.iter().zip(second).fold(false, |any, (now, before)| {
                any | ((now != before) & !(now.is_nan() & before.is_nan()))
            }),
            Self::UndecidedTie => first.iter().zip(second).fold(false, |any, (&sum, &limit)| {
                // Rounding moves the sum, and a quantile of sums, by at most half a step each.
                let is_near = (sum - limit).abs() <= limit.abs() * f64::from(f32::EPSILON);
                any | (is_near & (limit != sum) & (limit != f64::from(limit as f32)))
            }),
        })
    }
}
