//! Digests of an axis's labels, by which a plan says what its positions meant (journal 165).
//!
//! A client that turns labels into positions gets the digests with those labels, and puts them in
//! its plan. They work as an `ETag` does in a conditional request.

use std::collections::BTreeMap;

use gridshift_grid::{Dataset, InvalidRequest, Labels};
use xxhash_rust::xxh3::Xxh3;

use super::graph::{Array, Axis, Graph};
use crate::LogicalPlan;

/// For each output of `plan`, the digest of the labels of each of its dimensions.
pub fn label_digests(
    dataset: &Dataset,
    plan: &LogicalPlan,
) -> Result<Vec<BTreeMap<String, String>>, InvalidRequest> {
    let (graph, _) = super::bind(dataset, plan)?;
    let of_output = |arrays: &Vec<Array>| {
        let axes = arrays.iter().flat_map(|array| &graph.nodes[array.node].axes);
        let by_dim: BTreeMap<_, _> = axes.map(|axis| (&axis.dim, axis)).collect();
        by_dim.into_iter().map(|(dim, axis)| (dim.clone(), digest(&graph, axis))).collect()
    };
    Ok(graph.written.iter().map(of_output).collect())
}

/// Refuses the plan unless the labels of `dim` have the `expected` digest in all `arrays` with it.
pub(super) fn check(
    graph: &Graph,
    arrays: &[Array],
    dim: &str,
    expected: &str,
) -> Result<(), InvalidRequest> {
    let mut axes: Vec<_> =
        arrays.iter().filter_map(|array| graph.nodes[array.node].axis(dim)).collect();
    axes.dedup();
    if axes.iter().all(|axis| digest(graph, axis) == expected) {
        return Ok(());
    }
    Err(InvalidRequest::ChangedLabels(dim.into()))
}

/// A hash of the length and the labels of `axis`. Dates count as instants, whatever their units.
fn digest(graph: &Graph, axis: &Axis) -> String {
    let mut hasher = Xxh3::new();
    hasher.update(&axis.len().to_le_bytes());
    if let Some(labels) = graph.labels(axis) {
        for index in axis.range.clone() {
            match labels {
                Labels::Times(times) => hasher.update(&times.nanos_since_1970(index).to_le_bytes()),
                _ => hasher.update(format!("{:?}", labels.show(index)).as_bytes()),
            }
        }
    }
    format!("{:016x}", hasher.digest())
}
