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
mod contraction;
mod digest;
pub(crate) mod function;
pub(crate) mod graph;
pub(crate) mod keys;
mod links;
mod lookup;
mod map;
mod numbered;
mod operators;
pub(crate) mod other_periods;
mod packed;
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
use crate::{
    logical::{
        LogicalPlan,
        operator::{Operator, Select, Selector},
    },
    schema::coordinate::Coordinate,
};

/// Binds `plan` to `dataset`, or says what to change about it.
pub(crate) fn bind<'a>(
    dataset: &'a Dataset,
    plan: &LogicalPlan,
    is_for_updates: bool,
    (stores_functions, stages_arguments): (bool, bool),
) -> Result<(Graph<'a>, BoundResult), InvalidRequest> {
    let mut graph = Graph::new(dataset);
    (graph.is_for_updates, graph.stores_functions) = (is_for_updates, stores_functions);
    graph.stages_arguments = stages_arguments;
    let (graph, yielded) = bind_operators(graph, plan)?;
    let outputs = plan.write().outputs.iter();
    let inputs: Vec<_> = outputs.map(|output| &yielded[output.input][..]).collect();
    write::bind(&graph, yielded.len(), plan.write(), &inputs).map(|result| (graph, result))
}

/// What a client can pin of one output of a plan.
pub struct OutputLabels {
    /// The digest of the labels of each dimension.
    pub digests: BTreeMap<String, String>,
    /// The coordinates of each variable. Their values must be read to get their digests.
    pub coordinates: BTreeMap<String, Vec<Coordinate>>,
}

/// The labels of each output of `plan`.
pub fn output_labels(
    dataset: &Dataset,
    plan: &LogicalPlan,
) -> Result<Vec<OutputLabels>, InvalidRequest> {
    let (graph, yielded) = bind_operators(Graph::new(dataset), plan)?;
    let of_arrays = |arrays: &[array::Array]| OutputLabels {
        digests: digest::of_arrays(&graph, arrays),
        coordinates: (arrays.iter())
            .map(|array| (array.variable.clone(), array.schema.coordinates.clone()))
            .collect(),
    };
    Ok(plan.write().outputs.iter().map(|output| of_arrays(&yielded[output.input])).collect())
}

/// Whether `plan` has any [`pinned_coordinates`].
pub fn pins_coordinates(plan: &LogicalPlan) -> bool {
    plan.operators().iter().any(|operator| {
        matches!(operator, Operator::Select(Select { dim, by: Selector::Digest(_), .. })
            if dim.contains('/'))
    })
}

/// The coordinates that `plan` pins, each with the digest that its values must have.
pub fn pinned_coordinates(
    dataset: &Dataset,
    plan: &LogicalPlan,
) -> Result<Vec<(Coordinate, String)>, InvalidRequest> {
    let ((_, yielded), mut pinned) = (bind_operators(Graph::new(dataset), plan)?, Vec::new());
    for operator in plan.operators() {
        if let Operator::Select(Select { input, dim, by: Selector::Digest(digests), .. }) = operator
        {
            pinned.extend(digest::pinned(&yielded[*input], dim, digests)?);
        }
    }
    Ok(pinned)
}
