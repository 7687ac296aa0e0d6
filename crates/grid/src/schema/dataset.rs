//! Variables and their coordinates, in any storage format.

use std::collections::BTreeMap;

use crate::{AxisChunks, Encoding, Integers, Times};

/// The metadata of a source.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Dataset {
    /// The data variables, by name.
    pub variables: BTreeMap<String, Variable>,
    /// The labels of each dimension that has a coordinate.
    pub labels: BTreeMap<String, Labels>,
}

impl Dataset {
    /// The dates along `dim`, if its labels are dates.
    pub fn times(&self, dim: &str) -> Option<&Times> {
        match self.labels.get(dim)? {
            Labels::Times(times) => Some(times),
            _ => None,
        }
    }

    /// Whether the labels of `dim` are numbers, and the last is greater than the first.
    pub fn ascends(&self, dim: &str) -> bool {
        match self.labels.get(dim) {
            Some(Labels::Floats { values, .. }) => values.first() < values.last(),
            Some(Labels::Integers(values)) => {
                values.count().checked_sub(1).is_some_and(|last| values.get(0) < values.get(last))
            }
            _ => false,
        }
    }
}

/// One array of a source.
#[derive(Clone, Debug, PartialEq)]
pub struct Variable {
    /// The name of each axis.
    pub dims: Vec<String>,
    /// The length of each axis.
    pub shape: Vec<u64>,
    /// The input chunks of each axis: the inner chunks, if the array is sharded.
    pub chunks: Vec<AxisChunks>,
    /// How the stored bits become values.
    pub encoding: Encoding,
}

/// The values of a dimension's coordinate.
#[derive(Clone, Debug, PartialEq)]
pub enum Labels {
    /// Integers of any width.
    Integers(Integers),
    /// Floats of any width, and integers that are packed or in part missing.
    Floats {
        /// The numbers.
        values: Vec<f64>,
        /// Whether the labels are stored as `float32`.
        single_precision: bool,
    },
    /// Strings.
    Text(Vec<String>),
    /// Dates of a CF calendar.
    Times(Times),
}

impl Labels {
    /// The number of labels.
    pub fn count(&self) -> u64 {
        match self {
            Self::Floats { values, .. } => values.len() as u64,
            Self::Integers(values) => values.count(),
            Self::Text(values) => values.len() as u64,
            Self::Times(times) => times.count(),
        }
    }

    /// The label at `index`, as a user would write it in a selection.
    pub fn show(&self, index: u64) -> String {
        let at = index as usize;
        match self {
            Self::Floats { values, single_precision: true } => (values[at] as f32).to_string(),
            Self::Floats { values, .. } => values[at].to_string(),
            Self::Integers(values) => values.get(index).to_string(),
            Self::Text(values) => values[at].clone(),
            Self::Times(times) => times.label(index),
        }
    }
}
