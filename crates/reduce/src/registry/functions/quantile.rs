//! `quantile` and `median`. The code that selects them is in `crate::quantile`.

use gridshift_grid::keyword_enum;

use crate::registry::{Algorithm, Estimator, ParameterKind, ParameterSpec, ParameterValue, ReductionSpec, ResultType};

pub(crate) static QUANTILE: ReductionSpec = ReductionSpec {
    name: "quantile",
    help: "Exact quantiles, as numpy.nanquantile gives them in float64.",
    parameters: &[
        ParameterSpec {
            name: "q",
            help: "the quantile, or a list of them",
            kind: ParameterKind::Fractions,
            default: None,
            example: "0.9",
        },
        ParameterSpec {
            name: "method",
            help: "how a quantile between two values is estimated, by its name in NumPy",
            kind: ParameterKind::Keyword(QuantileMethod::NAMES),
            default: Some("linear"),
            example: "hazen",
        },
    ],
    inputs: 1,
    uses_position: false,
    result: ResultType::Float,
    cell_method: "point (comment: quantile, {method} method)",
    algorithm: Algorithm::OrderStatistics(|reduction| {
        (reduction.quantile_levels().unwrap_or_default(), Estimator::Method(reduction.get("method")))
    }),
};

pub(crate) static MEDIAN: ReductionSpec = ReductionSpec {
    name: "median",
    help: "The exact median.",
    parameters: &[],
    cell_method: "median",
    algorithm: Algorithm::OrderStatistics(|_| (&[0.5], Estimator::Median)),
    ..QUANTILE
};

/// What precomputed statistics keep of a quantile. It is not registered, so no request can use it.
pub(crate) static NEIGHBOURS: ReductionSpec = ReductionSpec {
    name: "neighbours",
    help: "The three order statistics around a quantile.",
    parameters: &[ParameterSpec {
        name: "q",
        help: "the quantile",
        kind: ParameterKind::Fractions,
        default: None,
        example: "0.9",
    }],
    cell_method: "point",
    algorithm: Algorithm::OrderStatistics(|reduction| match reduction.parameter("q") {
        Some(ParameterValue::Numbers(levels)) => (&levels[..1], Estimator::Neighbours),
        _ => unreachable!("the parameter is declared as fractions"),
    }),
    ..QUANTILE
};

keyword_enum! {
    /// How a quantile that falls between two values is estimated: the methods of NumPy.
    #[derive(Default)]
    #[serde(rename_all = "snake_case")]
    QuantileMethod as "quantile method" {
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
