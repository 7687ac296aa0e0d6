//! The reductions that can be asked for.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};

use crate::{InvalidRequest, keyword_enum};

/// A reduction. All skip NaNs and masked values.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Op {
    /// Exact quantiles, each in `0..=1`.
    Quantile(Vec<f64>),
    /// The exact median.
    Median,
    /// The mean.
    Mean,
    /// The sum.
    Sum,
    /// The number of valid values.
    Count,
    /// The least value.
    Min,
    /// The greatest value.
    Max,
    /// The population variance.
    Var,
    /// The population standard deviation.
    Std,
}

impl Op {
    const WITHOUT_ARGUMENTS: [Self; 8] = [
        Self::Median,
        Self::Mean,
        Self::Sum,
        Self::Count,
        Self::Min,
        Self::Max,
        Self::Var,
        Self::Std,
    ];

    /// Its name, without arguments.
    pub fn name(&self) -> &'static str {
        match self {
            Self::Quantile(_) => "quantile",
            Self::Median => "median",
            Self::Mean => "mean",
            Self::Sum => "sum",
            Self::Count => "count",
            Self::Min => "min",
            Self::Max => "max",
            Self::Var => "var",
            Self::Std => "std",
        }
    }

    /// Refuses quantiles that have no meaning. An op may come from the wire, and not the parser.
    pub fn check(&self) -> Result<(), InvalidRequest> {
        match self {
            Self::Quantile(levels)
                if levels.is_empty() || !levels.iter().all(|q| (0.0..=1.0).contains(q)) =>
            {
                Err(bad_quantile(self))
            }
            _ => Ok(()),
        }
    }
}

fn bad_quantile(op: impl fmt::Display) -> InvalidRequest {
    InvalidRequest::option(
        format!("--reduce {op}"),
        "a quantile must be a number between 0 and 1",
        "write the 90th percentile as quantile:0.9",
    )
}

impl fmt::Display for Op {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name())?;
        if let Self::Quantile(levels) = self {
            let levels: Vec<_> = levels.iter().map(f64::to_string).collect();
            write!(f, ":{}", levels.join(","))?;
        }
        Ok(())
    }
}

impl FromStr for Op {
    type Err = InvalidRequest;

    fn from_str(text: &str) -> Result<Self, InvalidRequest> {
        if let ("quantile", levels) = text.split_once(':').unwrap_or((text, "")) {
            let levels: Result<_, _> = levels.split(',').map(|q| q.trim().parse()).collect();
            let op = Self::Quantile(levels.map_err(|_| bad_quantile(text))?);
            return op.check().map(|()| op);
        }
        Self::WITHOUT_ARGUMENTS.into_iter().find(|op| op.name() == text).ok_or_else(|| {
            let others = Self::WITHOUT_ARGUMENTS.map(|op| op.name());
            InvalidRequest::unknown("reduction", text, ["quantile:Q[,Q...]"].iter().chain(&others))
        })
    }
}

keyword_enum! {
    /// How a quantile that falls between two values is estimated: the methods of NumPy.
    #[derive(Default)]
    Method as "quantile method" {
        InvertedCdf = "inverted_cdf",
        AveragedInvertedCdf = "averaged_inverted_cdf",
        ClosestObservation = "closest_observation",
        InterpolatedInvertedCdf = "interpolated_inverted_cdf",
        Hazen = "hazen",
        Weibull = "weibull",
        #[default]
        Linear = "linear",
        MedianUnbiased = "median_unbiased",
        NormalUnbiased = "normal_unbiased",
        Lower = "lower",
        Higher = "higher",
        Midpoint = "midpoint",
        Nearest = "nearest",
    }
}
