//! Binding: gives every operator its output schema, from its inputs' schemas and the source's
//! metadata (journal 092).
//!
//! An operator yields named [`Array`]s. Each has a [schema](crate::schema), which is what users see of
//! it, and refers to a node of one [`Graph`], which says how it is computed. There is a file for each
//! operator. Binding also applies three standard rewrites: selections are pushed down to the scans, maps
//! of maps are inlined, and equal nodes are merged (common subexpression elimination).

pub(crate) mod aggregate;
mod array;
mod blocks;
mod broadcast;
pub(crate) mod concat;
pub(crate) mod digest;
pub(crate) mod function;
pub(crate) mod graph;
pub(crate) mod keys;
mod links;
mod lookup;
mod map;
mod partial_sums;
pub(crate) mod parts;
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

use std::rc::Rc;

use gridshift_grid::{Dataset, InvalidRequest};

use self::{
    array::{Array, check_dim},
    graph::{Graph, check_array_count},
    write::BoundResult,
};
use crate::{
    logical::{
        LogicalPlan, invalid_operator,
        literal::Literal,
        operator::{Operator, Rechunk, Scan, Select, Selector},
    },
    options::ChunkSize,
};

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

/// The graph of `plan`, and the arrays that each operator before its write yields.
fn bind_operators<'a>(
    dataset: &'a Dataset,
    plan: &LogicalPlan,
    is_for_updates: bool,
) -> Result<(Graph<'a>, Vec<Vec<Array>>), InvalidRequest> {
    let (mut graph, mut yielded) = (Graph::new(dataset), Vec::<Vec<Array>>::new());
    graph.is_for_updates = is_for_updates;
    graph.has_narrow_extremes = plan.has_narrow_extremes();
    for (id, operator) in plan.operators().iter().enumerate() {
        let inputs: Vec<_> =
            operator.inputs().into_iter().map(|input| &yielded[input][..]).collect();
        let arrays = match operator {
            Operator::Scan(scan) => {
                let whole = scan::bind(&mut graph, id, scan)?;
                keep_pinned(&mut graph, scan, whole)?
            }
            Operator::Select(select) => select::bind(&mut graph, select, inputs[0])?,
            Operator::Literal(literal) => scan::bind(&mut graph, id, &of_values(literal.source()))?,
            Operator::Labels(labels) => scan::bind(&mut graph, id, &of_values(labels.source()))?,
            Operator::Lookup(lookup) => lookup::bind(&mut graph, id, lookup, &inputs)?,
            Operator::Take(take) => take::bind(&mut graph, id, take, &inputs)?,
            Operator::Concat(concat) => vec![concat::bind(&mut graph, id, concat, &inputs)?],
            Operator::Relabel(relabel) => relabel::bind(&mut graph, id, &relabel.change, &inputs)?,
            Operator::Rechunk(rechunk) => bind_rechunk(&mut graph, rechunk, inputs[0])?,
            Operator::Map(map) => vec![map::bind(&mut graph, id, map, &inputs)?],
            Operator::Aggregate(aggregate) => aggregate::bind(&mut graph, id, aggregate, &inputs)?,
            Operator::Series(series) => series::bind(&mut graph, id, series, inputs[0])?,
            Operator::SparseWeights(weights) => weights::bind(&mut graph, id, weights, &inputs)?,
            Operator::Function(function) => function::bind(&mut graph, id, function, &inputs)?,
            Operator::Pick(pick) => {
                let lacks = || invalid_operator(id, "its input has no array with that `index`");
                vec![inputs[0].get(pick.index).ok_or_else(lacks)?.clone()]
            }
            Operator::Write(_) => break,
        };
        yielded.push(arrays);
        check_array_count(yielded.iter().map(Vec::len).sum())?;
    }
    Ok((graph, yielded))
}

/// The scan of a `source` that the catalog has made of a literal.
fn of_values(source: String) -> Scan {
    let variables = vec![Literal::VARIABLE.into()];
    Scan { variables, source: Some(source), ..Scan::default() }
}

/// The part of the scanned `arrays` that `scan` has pinned. Refuses the plan if its labels have changed.
fn keep_pinned(
    graph: &mut Graph,
    scan: &Scan,
    mut arrays: Vec<Array>,
) -> Result<Vec<Array>, InvalidRequest> {
    for (dim, (len, digest)) in &scan.pinned {
        let first = Selector::Indices(None, i64::try_from(*len).ok());
        for by in [first, Selector::Digest(digest.clone())] {
            arrays = select::bind(graph, &Select::new(0, dim, by), &arrays)?;
        }
    }
    Ok(arrays)
}

/// A rechunk changes no node. Its lengths go with the arrays, to the stages that compute them.
fn bind_rechunk(
    graph: &mut Graph,
    rechunk: &Rechunk,
    input: &[Array],
) -> Result<Vec<Array>, InvalidRequest> {
    rechunk.chunks.keys().try_for_each(|dim| check_dim(input, dim))?;
    let mut arrays = input.to_vec();
    for array in &mut arrays {
        for (dim, &size) in &rechunk.chunks {
            size.check(dim)?;
            if matches!(size, ChunkSize::Period(_)) {
                links::apply_labels(graph, array, dim)?;
            }
            let axis = array.node_dim(dim).and_then(|name| graph.nodes[array.node].axis(name));
            let length = axis.map(|axis| (axis.dim.clone(), (size, axis.labels.clone())));
            Rc::make_mut(&mut array.chunks).extend(length);
        }
    }
    Ok(arrays)
}
