//! Binding a `Series`: each array keeps its dimensions, and gets the type of the function's result.

use std::rc::Rc;

use gridshift_grid::InvalidRequest;

use super::{
    array::{Array, check_dim},
    graph::{Graph, Node, NodeKind},
    map,
};
use crate::logical::operator::{OperatorId, Series};

/// The function of each array of `input`. One that lacks the dimension is left as it is.
pub(super) fn bind(
    graph: &mut Graph,
    id: OperatorId,
    series: &Series,
    input: &[Array],
) -> Result<Vec<Array>, InvalidRequest> {
    let Series { input: _, dim, function } = series;
    function.check()?;
    check_dim(input, dim)?;
    let bind_array = |array: &Array| {
        let Node { axes, .. } = graph.nodes[array.node].clone();
        let Some(axis) = axes.iter().position(|axis| Some(&axis.dim) == array.node_dim(dim)) else {
            return Ok(array.clone());
        };
        // A map that only decodes, since tile operations know no packing. Like any map, it is
        // refused for dates and durations, and fails on an integer that `float64` would round.
        let decoded = map::decode(graph, id, array)?;
        let node = graph.add_node(Node {
            kind: NodeKind::Series { input: decoded.node, axis, function: *function },
            axes,
            encoding: function.output(&graph.nodes[decoded.node].encoding).encoding(),
            chunks: Rc::clone(&array.chunks),
        })?;
        Ok(Array { node, ..decoded })
    };
    input.iter().map(bind_array).collect()
}
