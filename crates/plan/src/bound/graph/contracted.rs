//! The node that reduces operands with different axes, without broadcasting them.

use gridshift_grid::Dtype;
use gridshift_reduce::{Expr, MinCount, Reduction};
use serde::Serialize;

use super::{Axis, NodeId};

/// A reduction of a formula of `factors`.
#[derive(Clone, Serialize)]
pub(crate) struct ContractedNode {
    /// Maps of one expression, each of which has only some of the axes.
    pub factors: Vec<NodeId>,
    /// The axes that are reduced, in the order of summation.
    pub over: Vec<ContractedAxis>,
    /// `None` for the matrix product of two factors.
    pub formula: Option<ReducedFormula>,
}

/// An axis that a [`ContractedNode`] reduces.
#[derive(Clone, Serialize)]
pub(crate) struct ContractedAxis {
    pub axis: Axis,
    /// How many of its elements are reduced together.
    pub block_length: u64,
    /// The node's axis that counts those blocks, if there are several.
    pub blocks_dim: Option<String>,
}

/// One reduction of expressions of a [`ContractedNode`]'s factors.
#[derive(Clone, Serialize)]
pub(crate) struct ReducedFormula {
    pub exprs: Vec<Expr>,
    pub reduction: Reduction,
    pub min_count: MinCount,
    pub extreme_type: Dtype,
}

impl ContractedNode {
    /// Whether the node neither reduces nor makes an axis `dim`, so that a selection along it passes to
    /// the factors.
    pub fn keeps(&self, dim: &str) -> bool {
        self.over.iter().all(|own| own.axis.dim != dim && own.blocks_dim.as_deref() != Some(dim))
    }
}

/// Puts `added` among `axes` where it lies in an operand that has the axes `own`: before the first that
/// follows it there. An operand is read fastest in its own order.
pub(crate) fn insert_in_order(axes: &mut Vec<Axis>, added: &Axis, own: &[Axis]) {
    let mut later = own.iter().skip_while(|own| own.dim != added.dim);
    let place = later.find_map(|own| axes.iter().position(|known| known.dim == own.dim));
    axes.insert(place.unwrap_or(axes.len()), added.clone());
}
