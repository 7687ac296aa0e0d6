//! Binding a `Series`: each array keeps its dimensions, and gets the type of the function's result.

use std::rc::Rc;

use gridshift_grid::InvalidRequest;
use gridshift_reduce::{
    SeriesFunction::{Bfill, Cumsum, Ffill, Rolling},
    Window,
};

use super::{
    array::{Array, check_dim},
    graph::{Graph, Node, NodeKind},
    map,
};
use crate::logical::{
    invalid_operator,
    operator::{OperatorId, Series},
};

impl NodeKind {
    /// The neighbours along the axis at `place` on which an element of a series depends. `None` if
    /// that is all of them, or if this is no series.
    pub(super) fn reach_along(&self, place: usize) -> Option<Window> {
        let Self::Series { axis, function, across, .. } = self else { return None };
        if *axis == place {
            return match function {
                Cumsum | Ffill => Some(Window { before: u64::MAX, after: 0 }),
                Bfill => Some(Window { before: 0, after: u64::MAX }),
                _ => function.reach(),
            };
        }
        Some(
            across.iter().find(|(at, _)| *at == place).map(|(_, reach)| *reach).unwrap_or_default(),
        )
    }
}

/// The function of each array of `input`. One that lacks the dimension is left as it is.
pub(super) fn bind(
    graph: &mut Graph,
    id: OperatorId,
    series: &Series,
    input: &[Array],
) -> Result<Vec<Array>, InvalidRequest> {
    let Series { input: _, dim, function, across } = series;
    [dim].into_iter().chain(across.keys()).try_for_each(|dim| check_dim(input, dim))?;
    if across.contains_key(dim) || !(across.is_empty() || matches!(function, Rolling(_))) {
        return Err(invalid_operator(
            id,
            "`across` names the other dimensions of a rolling window",
        ));
    }
    let bind_array = |array: &Array| {
        let Node { axes, .. } = graph.nodes[array.node].clone();
        let place =
            |dim: &String| axes.iter().position(|axis| Some(&axis.dim) == array.node_dim(dim));
        let Some(axis) = place(dim) else { return Ok(array.clone()) };
        function.check(axes[axis].len())?;
        let on_axis = |(dim, window): (_, &Window)| {
            let (at, cut) = (place(dim)?, |at: usize, reach: u64| reach.min(axes[at].len()));
            Some((at, Window { before: cut(at, window.before), after: cut(at, window.after) }))
        };
        let across = across.iter().filter_map(on_axis).collect();
        // A map that only decodes, since tile operations know no packing. Like any map, it is
        // refused for dates and durations, and fails on an integer that `float64` would round.
        let decoded = map::decode(graph, id, array)?;
        let node = graph.add_node(Node {
            kind: NodeKind::Series {
                input: decoded.node,
                axis,
                function: function.clone(),
                across,
            },
            axes,
            encoding: function.output(&graph.nodes[decoded.node].encoding).encoding(),
            chunks: Rc::clone(&array.chunks),
        })?;
        Ok(Array { node, ..decoded })
    };
    input.iter().map(bind_array).collect()
}
