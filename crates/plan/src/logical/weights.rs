//! The operator that applies sparse weights.

use gridshift_reduce::WeightedStatistic;
use serde::{Deserialize, Serialize};

use super::{json_scalar::scalar, operator::OperatorId};

/// Replaces some dimensions with others. Each new element is a weighted statistic of old ones, as in
/// regridding, interpolation and the means of regions.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SparseWeights {
    /// The operator whose arrays are weighted. Three more follow for each matrix, which hold it in
    /// compressed sparse row form: the `uint32` end of each row, and the `uint32` column and the
    /// `float64` weight of each entry. A last one may follow, which is 1 where the arrays must have no value.
    pub inputs: Vec<OperatorId>,
    /// The matrices, which are applied in turn. Only a sum and a mean may have several.
    pub matrices: Vec<MatrixDims>,
    /// What is computed of each row.
    #[serde(with = "scalar")]
    pub statistic: WeightedStatistic,
    /// If set, missing values are skipped, and a mean needs this share of its weight.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub min_valid_share: Option<f64>,
    /// Whether the results of `float32` values are rounded to that type. All others are `float64`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub keeps_float32: bool,
}

/// What the columns and the rows of a matrix stand for. Both are numbered in C order.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MatrixDims {
    /// The name and the length of each dimension that goes.
    pub from: Vec<(String, u64)>,
    /// The name and the length of each dimension that takes their place. It has no labels.
    pub to: Vec<(String, u64)>,
}
