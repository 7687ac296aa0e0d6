//! Sparse weights that are applied at the reader (journal 1620).
//!
//! ```text
//!   inputs ─► map ─► matrices ─► then ─► exchange
//!   └─ source axes ─┘       └─ stage's axes ─┘
//! ```
//!
//! The stage shuffles the weighted elements, as if the source had stored those. Its inputs run along
//! *source axes*: first those of the map, and then one for each array of each matrix.

use std::{fmt, ops::Range};

use gridshift_grid::{Dtype, Encoding, Region};
use gridshift_reduce::{Expr, RowReduction};
use serde::{Deserialize, Serialize};

use crate::source_axes::{SourceAxis, region_on};

/// How a reader turns the elements of a map into those that are shuffled.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Weighting {
    /// The matrices. Their arrays are the last inputs of the pipeline, three for each.
    pub matrices: Vec<MatrixAxes>,
    /// What is computed of each row.
    pub reduction: RowReduction,
    /// An expression of the `float64` result for each argument of the exchange.
    pub then: Vec<Expr>,
    pub(crate) source_axes: Vec<SourceAxis>,
}

/// Where a matrix lies in a stage.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MatrixAxes {
    /// The stage's axes that its rows stand for. Every box has all of each.
    pub stage_axes: Range<usize>,
    /// The number of its columns.
    pub columns: u64,
}

impl Weighting {
    /// The number of the pipeline's inputs that hold the matrices.
    pub fn arrays(&self) -> usize {
        3 * self.matrices.len()
    }

    /// The encodings of the inputs of [`Self::then`].
    pub fn results() -> [Encoding; 1] {
        [Encoding::plain(Dtype::F64)]
    }

    /// The source axes that the map has.
    pub(crate) fn map_axes(&self) -> &[SourceAxis] {
        &self.source_axes[..self.source_axes.len() - self.arrays()]
    }

    /// The elements of the map that the stage's `region` is made from.
    pub fn map_region(&self, region: &Region) -> Region {
        region_on(self.map_axes(), region)
    }
}

impl fmt::Display for Weighting {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let dims = self.map_axes().iter().filter_map(SourceAxis::reduced_dim);
        write!(f, "{} over [{}]", self.reduction, dims.collect::<Vec<_>>().join(", "))?;
        let mut further = self.then.iter().filter(|expr| **expr != Expr::input(0));
        further.try_for_each(|expr| write!(f, ", then {expr}"))
    }
}
