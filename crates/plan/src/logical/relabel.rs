//! The operator that changes what users see of an array, and no value.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// Changes the dimensions, the coordinates or the attributes of each array of its first input.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Relabel {
    /// What to change. A second input is one array, of which only the coordinates are used.
    pub inputs: Vec<usize>,
    /// The change.
    pub change: Change,
}

/// What a [`Relabel`] does. An array is not changed by a name that it lacks.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, rename_all = "snake_case")]
pub enum Change {
    /// Gives dimensions and coordinates new names, as xarray's `rename` does.
    Rename(BTreeMap<String, String>),
    /// Gives only dimensions new names, as `swap_dims` does. An index stays as an auxiliary coordinate.
    Swap(BTreeMap<String, String>),
    /// Puts the dimensions in this order. Those that are not named come last, or in the place of `...`.
    Transpose(Vec<String>),
    /// Like `Transpose`, but coordinates of several dimensions keep their order.
    Reorder(Vec<String>),
    /// Removes dimensions of length 1. Their labels stay as scalar coordinates.
    Squeeze(Vec<String>),
    /// Adds a first dimension, along which the values repeat. A label of that name that was selected
    /// becomes its index.
    Expand {
        /// The dimension's name.
        dim: String,
        /// The dimension's length.
        size: u64,
    },
    /// Makes several dimensions of one, as NumPy's `reshape` does. The coordinates along it go.
    Split {
        /// The dimension.
        dim: String,
        /// The name and the length of each dimension that takes its place.
        into: Vec<(String, u64)>,
    },
    /// Has operands compared along a dimension by several of its coordinates, as by a `MultiIndex`.
    Index {
        /// The dimension.
        dim: String,
        /// The coordinates.
        levels: Vec<String>,
    },
    /// Removes these coordinates.
    Drop(Vec<String>),
    /// Removes all coordinates but the indexes.
    DropAuxiliary,
    /// Takes these coordinates of the second input, by position.
    Assign(Vec<String>),
    /// Takes each coordinate of the second input that an array lacks.
    Share,
    /// Adds attributes.
    Attributes(serde_json::Map<String, serde_json::Value>),
    /// Removes the attributes that decoding does not need.
    DropAttributes,
}
