//! The node that applies sparse weights.

use gridshift_reduce::RowReduction;
use serde::Serialize;

use super::NodeId;

/// Sparse matrices that are applied to a map of floats.
#[derive(Clone, Serialize)]
pub(crate) struct WeightedNode {
    pub input: NodeId,
    pub matrices: Vec<MatrixNode>,
    pub reduction: RowReduction,
}

/// One matrix of a [`WeightedNode`].
#[derive(Clone, Serialize)]
pub(crate) struct MatrixNode {
    /// The input's axes that the columns stand for.
    pub from: Vec<String>,
    /// The node's axes that the rows stand for. They are neighbours.
    pub to: Vec<String>,
    /// The scans of the ends of rows, of the columns and of the weights.
    pub arrays: [NodeId; 3],
}

impl WeightedNode {
    /// Whether no matrix takes or makes an axis `dim`, so that a selection along it passes to the input.
    pub fn keeps(&self, dim: &str) -> bool {
        let mut changed =
            self.matrices.iter().flat_map(|matrix| matrix.from.iter().chain(&matrix.to));
        changed.all(|changed| changed != dim)
    }
}
