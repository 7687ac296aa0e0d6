//! A list of labels that a plan spells out or works out.

use std::ops::Range;

use gridshift_grid::{Integers, InvalidRequest, Labels, RawTimes, Times};
use serde::{Deserialize, Serialize};

/// The labels of the groups of one key.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum KeyLabels {
    /// Whole numbers.
    Integers(Vec<i64>),
    /// Other numbers.
    Floats(Vec<f64>),
    /// Strings.
    Text(Vec<String>),
    /// Numbers of `float32`, which a selection compares in that precision.
    Floats32(Vec<f32>),
}

impl KeyLabels {
    pub(crate) fn to_labels(&self) -> Labels {
        match self.clone() {
            Self::Integers(values) => Labels::Integers(Integers::Signed(values)),
            Self::Floats(values) => Labels::Floats { values, single_precision: false },
            Self::Floats32(values) => {
                let values = values.into_iter().map(f64::from).collect();
                Labels::Floats { values, single_precision: true }
            }
            Self::Text(values) => Labels::Text(values),
        }
    }

    /// The labels as selections and groupings see them. CF `units` among the `attributes`, which are a
    /// JSON object, make them dates.
    pub(crate) fn decode(&self, attributes: &str) -> Result<Labels, InvalidRequest> {
        let attributes: serde_json::Value = serde_json::from_str(attributes).unwrap_or_default();
        let units = attributes["units"].as_str().filter(|units| units.contains(" since "));
        let (raw, units) = match (self.clone(), units) {
            (Self::Integers(values), Some(units)) => (RawTimes::Ints(values), units),
            (Self::Floats(values), Some(units)) => (RawTimes::Floats(values), units),
            _ => return Ok(self.to_labels()),
        };
        let calendar = attributes["calendar"].as_str().unwrap_or("standard");
        Ok(Labels::Times(Times::decode(raw, units, calendar)?))
    }

    /// The labels in this range of `indices`.
    pub(crate) fn window(&self, indices: &Range<u64>) -> Self {
        self.take(indices.clone())
    }

    /// The labels at these `indices`.
    pub(crate) fn take(&self, indices: impl Iterator<Item = u64>) -> Self {
        let indices = indices.map(|index| index as usize);
        match self {
            Self::Integers(values) => Self::Integers(indices.map(|at| values[at]).collect()),
            Self::Floats(values) => Self::Floats(indices.map(|at| values[at]).collect()),
            Self::Floats32(values) => Self::Floats32(indices.map(|at| values[at]).collect()),
            Self::Text(values) => Self::Text(indices.map(|at| values[at].clone()).collect()),
        }
    }
}
