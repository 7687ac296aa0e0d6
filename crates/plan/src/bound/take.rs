//! Binding a `Take`: a selection with gaps, or of points.

use std::{collections::BTreeMap, slice};

use gridshift_grid::{IndexMap, InvalidRequest};

use super::{
    array::{Array, AxisLink, check_dim},
    graph::{Graph, MAX_TILES_PER_AXIS},
    picks::Picks,
};
use crate::logical::{
    invalid_operator,
    operator::{OperatorId, Take},
};

/// The taken part of each array of the one input.
pub(super) fn bind(
    graph: &mut Graph,
    id: OperatorId,
    operator: &Take,
    inputs: &[&[Array]],
) -> Result<Vec<Array>, InvalidRequest> {
    let Take { inputs: _, dim, positions } = operator;
    let refuse = |problem: &str| Err(invalid_operator(id, problem));
    let [input] = inputs else { return refuse("it needs one input") };
    let mut listed = BTreeMap::new();
    for (from, runs) in positions {
        check_dim(input, from)?;
        let Some(list) = list_positions(runs) else {
            return refuse(&format!("it must take 1 to {MAX_TILES_PER_AXIS} positions from 0 on"));
        };
        listed.insert(from.clone(), list);
    }
    let mut lengths = listed.values().map(IndexMap::len);
    let Some(len) = lengths.next() else { return refuse("it names no positions") };
    if lengths.any(|other| other != len) {
        return refuse("its lists of positions differ in length");
    }
    if !positions.contains_key(dim) && check_dim(input, dim).is_ok() {
        return refuse(&format!("its input has a dimension `{dim}` already"));
    }
    input.iter().map(|array| take(graph, array, dim, &listed, None)).collect()
}

/// The elements of `array` at these `positions`, along `dim`. If `labels` has an index along `dim`, the
/// result has that. Dimensions that the array lacks are skipped.
pub(super) fn take(
    graph: &mut Graph,
    array: &Array,
    dim: &str,
    positions: &BTreeMap<String, IndexMap>,
    labels: Option<&Array>,
) -> Result<Array, InvalidRequest> {
    let of_node = positions.iter().filter_map(|(from, list)| Some((array.node_dim(from)?, list)));
    let of_node: BTreeMap<_, _> =
        of_node.map(|(from, list)| (from.clone(), list.clone())).collect();
    if of_node.is_empty() {
        return Ok(array.clone());
    }
    let index = labels.and_then(|labels| labels.schema.coordinate(dim));
    let index = index.filter(|index| index.is_index());
    let named_by = index.and(labels).and_then(|labels| labels.axis(graph, dim)).cloned();
    let mut link = match array.links.get(dim) {
        Some(link) => link.clone(),
        None => AxisLink::to(&array.unused_node_dim(graph, dim)),
    };
    let assigned = link.relabelled.take().filter(|_| named_by.is_none());
    let picks = Picks { dim: link.node_dim.clone(), positions: of_node, named_by };
    let mut taken = picks.of_arrays(graph, slice::from_ref(array))?.remove(0);
    if let Some(labels) = assigned {
        let picks = Picks::along(&labels.dim, positions[dim].clone());
        link.relabelled = picks.of_axes(graph, &[labels])?.and_then(|mut axes| axes.pop());
    }
    taken.links_mut().retain(|from, _| !positions.contains_key(from));
    taken.links_mut().insert(dim.into(), link);
    let schema = taken.schema_mut();
    if !array.schema.has_dim(dim) {
        schema.drop_coordinate(dim);
    }
    schema.pick(dim, positions);
    index.inspect(|&index| schema.assign(index.clone()));
    Ok(taken)
}

/// The positions of `runs`, each of which is a start, a step and a count.
fn list_positions(runs: &[[i64; 3]]) -> Option<IndexMap> {
    let mut positions = Vec::new();
    for &[start, step, count] in runs {
        for at in 0..count {
            positions.push(u64::try_from(at.checked_mul(step)?.checked_add(start)?).ok()?);
            if positions.len() as u64 > MAX_TILES_PER_AXIS {
                return None;
            }
        }
    }
    (!positions.is_empty()).then(|| positions.into_iter().collect())
}
