//! How an aggregate cuts a dimension into blocks.

use gridshift_grid::Side;
use serde::{Deserialize, Serialize};

/// Groups one dimension into blocks of consecutive elements, as xarray's `coarsen` does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Coarsening {
    /// The number of elements in a block.
    pub length: u64,
    /// What becomes of the elements that fill no whole block.
    #[serde(default)]
    pub boundary: Boundary,
    /// The end of the dimension from which whole blocks are counted. If `None`, the left.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub side: Option<Side>,
}

/// What a [`Coarsening`] does if the dimension is no multiple of a block.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Boundary {
    /// The request is refused.
    #[default]
    Exact,
    /// The elements that are left over are dropped.
    Trim,
    /// The elements that are left over are a shorter block.
    Pad,
}
