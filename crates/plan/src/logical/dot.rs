//! The operator that multiplies matrices.

use serde::{Deserialize, Serialize};

use super::operator::OperatorId;

/// The sum of the products of two arrays along some dimensions, as a matrix product. Both are lined up
/// as the operands of a map are. A missing value makes its sums NaN.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Dot {
    /// The two operators, which have one array each. The type of their product must be a float.
    pub inputs: Vec<OperatorId>,
    /// The dimensions that are summed, in the order of summation.
    pub over: Vec<String>,
}
