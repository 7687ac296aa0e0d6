//! Gives a node the names or the labels that its array shows, for the few operators that need that.
//!
//! Each change is a take of all elements, so it is pushed down to the scans like any other.

use std::{rc::Rc, slice};

use gridshift_grid::InvalidRequest;

use super::{
    array::{Array, AxisLink},
    graph::{Axis, Graph},
    picks::Picks,
};

/// Renames the axis `from` of the node of `array`. Another axis with the name `to` gets a new one.
pub(super) fn rename_axis(
    graph: &mut Graph,
    array: &mut Array,
    from: &str,
    to: &str,
) -> Result<(), InvalidRequest> {
    if from == to {
        return Ok(());
    }
    free_name(graph, array, to)?;
    let labels = array.shown_dim(from).and_then(|dim| array.axis(graph, dim));
    let labels = labels.or(graph.nodes[array.node].axis(from)).expect("the node has it").clone();
    retake(graph, array, from, to, labels)
}

/// Makes sure that no axis of the node of `array` has this `name`.
pub(super) fn free_name(
    graph: &mut Graph,
    array: &mut Array,
    name: &str,
) -> Result<(), InvalidRequest> {
    let unused = array.unused_node_dim(graph, name);
    rename_axis(graph, array, name, &unused)
}

/// Gives the node of `array` the labels that `dim` has been assigned, if it has any.
pub(super) fn apply_labels(
    graph: &mut Graph,
    array: &mut Array,
    dim: &str,
) -> Result<(), InvalidRequest> {
    if let Some(AxisLink { node_dim, relabelled: Some(labels) }) = array.links.get(dim).cloned() {
        retake(graph, array, &node_dim, &node_dim, labels)?;
        array.links_mut().insert(dim.into(), AxisLink::to(&node_dim));
    }
    Ok(())
}

/// Takes all elements of the node's axis `from`, as an axis `to` that has these `labels`.
fn retake(
    graph: &mut Graph,
    array: &mut Array,
    from: &str,
    to: &str,
    labels: Axis,
) -> Result<(), InvalidRequest> {
    if let Some(size) = Rc::make_mut(&mut array.chunks).remove(from) {
        Rc::make_mut(&mut array.chunks).insert(to.into(), size);
    }
    let all = Picks::along(from, (0..labels.len()).into());
    let picks = Picks { dim: to.into(), named_by: Some(labels.clone()), ..all };
    *array = picks.of_arrays(graph, slice::from_ref(array))?.remove(0);
    if let Some(dim) = array.shown_dim(from).cloned() {
        array.links_mut().insert(dim, AxisLink { node_dim: to.into(), relabelled: Some(labels) });
    }
    Ok(())
}
