//! One dimension of an array in a bound plan.

use std::ops::Range;

use gridshift_grid::index::length;
use serde::Serialize;

/// One dimension of an array.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub(crate) struct Axis {
    pub dim: String,
    /// The indices of the array's elements among `labels`. A selection only narrows this.
    pub range: Range<u64>,
    pub labels: AxisLabels,
}

impl Axis {
    pub fn len(&self) -> u64 {
        length(&self.range)
    }
}

/// What the indices of an [`Axis`] count.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub(crate) enum AxisLabels {
    /// The elements of the dimension in this source, which is named as in its `Scan`.
    Source(Option<String>),
    /// The picked elements in this entry of `Graph::takes`.
    Taken(usize),
    /// The periods in this entry of `Graph::periods`.
    Periods(usize),
    /// The blocks in this entry of `Graph::blocks`.
    Blocks(usize),
    /// The groups in this entry of `Graph::key_labels`.
    Keys(usize),
    /// The labels are these quantile levels.
    Quantiles(Vec<f64>),
    /// The labels in this entry of `Graph::given`.
    Given(usize),
}
