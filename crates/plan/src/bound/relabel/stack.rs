//! Binding the two changes of a `Relabel` that xarray's `stack` and `unstack` need (journal 1603).

use gridshift_grid::{InvalidRequest, Labels, index::product};
use xxhash_rust::xxh3::xxh3_64;

use super::label_axis;
use crate::{
    bound::{
        array::{Array, AxisLink},
        graph::{
            Axis, ConcatNode, ConcatPart, Graph, Node, NodeId, NodeKind, Operand, key, repeated,
        },
        map,
    },
    logical::{check_name, invalid_operator, operator::OperatorId},
};

/// Gives `dim` of `array` the labels of the coordinates `levels` together, as a `MultiIndex` does.
pub(super) fn index_by(
    graph: &mut Graph,
    array: &mut Array,
    dim: &str,
    levels: &[String],
) -> Result<(), InvalidRequest> {
    let Some(len) = array.schema.len_of(dim) else { return Ok(()) };
    let mut tuples = vec![String::new(); len as usize];
    for level in levels {
        let coordinate = array.schema.coordinate(level).filter(|level| level.dims == [dim]);
        let Some(coordinate) = coordinate else {
            let problem = format!("has no labels of `{level}` to index `{dim}` by");
            return Err(InvalidRequest::variable(&array.name(), problem, "make no index"));
        };
        let axis = label_axis(graph, coordinate);
        let labels = axis.as_ref().and_then(|axis| graph.labels(axis));
        // Labels that only the writer works out are equal if they are made in the same way.
        let origin = xxh3_64(key(&coordinate.view).as_bytes());
        for (tuple, at) in tuples.iter_mut().zip(0..) {
            let label = labels.map_or_else(|| format!("{origin} {at}"), |labels| labels.show(at));
            tuple.extend(["(", &label, ")"]);
        }
    }
    let labels = graph.given_axis(dim, len, Some(Labels::Text(tuples)));
    array.links_mut().get_mut(dim).expect("it is a dimension").relabelled = Some(labels);
    Ok(())
}

/// Makes the dimensions `into` of the dimension `dim` of `array`, whose elements they have in C order.
pub(super) fn split(
    graph: &mut Graph,
    id: OperatorId,
    array: &mut Array,
    dim: &str,
    into: &[(String, u64)],
) -> Result<(), InvalidRequest> {
    let Some(place) = array.schema.dim_names().position(|name| name == dim) else { return Ok(()) };
    into.iter().try_for_each(|(name, _)| check_name(id, name))?;
    let others = array.schema.dim_names().filter(|name| *name != dim);
    if into.is_empty()
        || Some(product(into.iter().map(|(_, len)| *len))) != array.schema.len_of(dim)
        || repeated(others.chain(into.iter().map(|(name, _)| name))).is_some()
    {
        return Err(invalid_operator(id, "it needs new dimensions that have as many elements"));
    }
    let flat = array.links_mut().remove(dim).expect("it is a dimension").node_dim;
    array.schema_mut().remove_dim(dim);
    let mut axes = Vec::<Axis>::new();
    for (name, len) in into {
        let mut node_dim = array.unused_node_dim(graph, name);
        while axes.iter().any(|axis| axis.dim == node_dim) {
            node_dim = array.unused_node_dim(graph, &(node_dim + "'"));
        }
        array.schema_mut().insert_dim(place + axes.len(), (name.clone(), *len), None);
        array.links_mut().insert(name.clone(), AxisLink::to(&node_dim));
        axes.push(graph.given_axis(&node_dim, *len, None));
    }
    array.node = split_node(graph, array.node, &flat, &axes)?;
    if let Some((count, _)) = &mut array.count {
        *count = split_node(graph, *count, &flat, &axes)?;
    }
    Ok(())
}

/// The node `id` with these `axes` in place of its axis `flat`. It is a concatenation of one part.
fn split_node(
    graph: &mut Graph,
    id: NodeId,
    flat: &str,
    axes: &[Axis],
) -> Result<NodeId, InvalidRequest> {
    let mut node = graph.nodes[id].clone();
    let Some(at) = node.axes.iter().position(|axis| axis.dim == flat) else { return Ok(id) };
    let mut operands = Vec::new();
    let expr = map::inline(graph, Operand { node: id, dropped: [].into() }, &mut operands)?;
    let expr = matches!(node.kind, NodeKind::Map { .. }).then_some(expr);
    let part = ConcatPart { len: node.axes[at].len(), operands, expr };
    let mut concat = ConcatNode::new(graph, flat, vec![part])?;
    concat.split_into = axes.iter().map(|axis| (axis.dim.clone(), axis.len())).collect();
    node.axes.splice(at..=at, axes.iter().cloned());
    graph.add_node(Node { kind: NodeKind::Concat(concat), ..node })
}
