//! Binding: gives every operator its output schema, from its inputs' schemas and the source's
//! metadata (journal 092).
//!
//! An operator yields named [`Array`]s. Each has a [schema](crate::schema), which is what users see of
//! it, and refers to a node of one [`Graph`], which says how it is computed. There is a file for each
//! operator. Binding also applies three standard rewrites: selections are pushed down to the scans, maps
//! of maps are inlined, and equal nodes are merged (common subexpression elimination).

mod aggregate;
mod array;
mod blocks;
mod broadcast;
mod concat;
mod digest;
pub(crate) mod function;
pub(crate) mod graph;
pub(crate) mod keys;
mod links;
mod lookup;
mod map;
mod operators;
mod partial_sums;
pub(crate) mod parts;
pub(crate) mod periods;
mod picks;
pub(crate) mod recipe;
mod reduced;
mod relabel;
mod runs;
pub(crate) mod scan;
mod select;
mod series;
mod take;
mod weights;
pub(crate) mod write;

use std::collections::BTreeMap;

use gridshift_grid::{Dataset, InvalidRequest};

use self::{graph::Graph, operators::bind_operators, write::BoundResult};
use crate::logical::LogicalPlan;

/// Binds `plan` to `dataset`, or says what to change about it.
pub(crate) fn bind<'a>(
    dataset: &'a Dataset,
    plan: &LogicalPlan,
    is_for_updates: bool,
) -> Result<(Graph<'a>, BoundResult), InvalidRequest> {
    let (graph, yielded) = bind_operators(dataset, plan, is_for_updates)?;
    let outputs = plan.write().outputs.iter();
    let inputs: Vec<_> = outputs.map(|output| &yielded[output.input][..]).collect();
    write::bind(&graph, yielded.len(), plan.write(), &inputs).map(|result| (graph, result))
}

/// For each output of `plan`, the digest of the labels of each of its dimensions.
pub fn label_digests(
    dataset: &Dataset,
    plan: &LogicalPlan,
) -> Result<Vec<BTreeMap<String, String>>, InvalidRequest> {
    let (graph, yielded) = bind_operators(dataset, plan, false)?;
    Ok(plan
        .write()
        .outputs
        .iter()
        .map(|output| digest::of_arrays(&graph, &yielded[output.input]))
        .collect())
}
